# False status and refused queries at a halt height (B132)

**Found by.** A model that wrote none of the code, testing upgrades.

**How it showed.** A node left at its `halt_height` named no remedy. After a reboot of all signers there, every node refused queries.

**Cause.** The problem line waited for catch-up, which never runs at the halt height. A halt proof leaves the lock of the next height unknown, which counted as a
precommit, and only rounds resolve it.

**Fix.** The problem line follows the node's status. At its halt height, a node ignores an unknown lock of the next height if its signer is intact and has no vote there.
The first fix also did so for a restored signer, whose log may lack the precommit of a node without the setting.

**Tests.** `TestUnknownLockAboveHaltHeightCountsOnlyAfterVoteThere`, `TestUnknownLockAboveHaltHeightCountsAfterRestore`, `TestRestoredMajorityIsNotIntactAfterHaltProof`.

**Cost.** If a third of the power restores its signers at a halt height, restarted nodes answer only queries that name their height. A rollback without a trace
still looks intact (../limits/silent-rollback.md).
