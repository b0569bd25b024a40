# A relaunch changed a rotated validator's address

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** On the new chain an undelegation from the validator failed, and a transfer to its address committed and
could never be spent.

**Cause:** The export named each validator by its current key, and dropped its other keys and its pending rotation.

**Fix:** The genesis file keeps `consensus_address`, and adds `rotated_addresses` and `next_public_key`.

**Test:** `TestExportKeepsEveryHolding`, which had asserted the new address, and
`TestLaunchRotationAndRelaunchByTheManual` on real processes.

The reproduction needed `signer confirm-launch` for its relaunch.
