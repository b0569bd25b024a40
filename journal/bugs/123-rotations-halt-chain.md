# Valid key rotations halted the chain for good

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** 120,000 `rotate-key` transactions from 0.2% of the stake made every height proof larger than a signer's
frame limit of 8 MiB. The entries expire only with blocks.

**Cause:** The engine's state keeps an evidence subject and a series of powers for each key that left the set within the
evidence period. Nothing bounded how many keys enter.

**Fix:** Under rules version 3 a key enters the set only with a token (`app/entrylimit.go`). A shared bucket of 2,500
refills over the unbonding period, which is at least the evidence period. When it is empty, a validator draws on its
own, which holds its share of the power of another 2,500. Stake needs an unbonding period to move, so new validators do
not multiply that share. At most about 12,500 keys of under 300 bytes are listed, and 7,500 unless most of the stake
takes part. No transaction is refused: a key waits, the strongest first.

Three designs were rejected. Hashing the two tables shrinks the proof, but the state still grows in every snapshot and
stored record. A limit for each validator is multiplied by creating validators. A shared limit alone lets a small staker
block the unjail of a large operator.

**Test:** `TestKeysEnterTheSetAtALimitedRate`.

**Cost:** While somebody exhausts the shared bucket, a validator with under 0.04% of the power waits for a token, of
which one arrives every 726 blocks by default. An external application must limit its own turnover.
