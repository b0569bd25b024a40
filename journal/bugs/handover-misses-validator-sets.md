# A handover's proofs skipped the validator sets in between

**Found by:** a model reading [an earlier fix](handover-outlives-validator-set.md). Another reproduced it.

**Symptom:** Source and target precommitted different blocks in one round. Either the stake moved twice after a handover, or once between the retirement and the
storage of its claim. In between, a restored source got a halt proof, and then lost its node.

**Cause:** Attesters can exclude a halt proof of the source only at heights where they have a quorum. The target took their answer for all heights since the retirement.

**Fix:** The target logs its last covered height, which advances by at most two per proof (`spec/coverage.pml`). A storage is uncontested only
with a quorum in every set since the retirement. After a gap, the operator states that the source is dead, and the target then proves a new halt.

**Tests:** `session/stakechange_test.go` shows both double signatures on the old code. `TestTargetNeedsStatementAboutSourceAfterStakeHasMovedTwice` uses the real binary.

**Cost:** If the claim stays uncommitted while the target misses two heights, and a later halt needs the key, the chain waits for `signer confirm-moved`, even if no
stake has moved. A storage two blocks after the retirement needs the source's confirmation.

**Alternatives:** Ending every halt proof with its attesters' quorum would need no statement, but would affect each launch and power loss. Proving the skipped sets takes one
header per height, without a bound.

**Related:** [A receipt named no height](receipt-without-height.md).
