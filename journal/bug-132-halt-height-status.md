# False status and refused queries at a halt height (B132)

**Found by.** A model that wrote none of the code, testing upgrades.

**How it showed.** A node left at its `halt_height` named no remedy. After a reboot of all signers there, every node refused queries.

**Cause.** The problem line waited for catch-up, which never runs at the halt height. A halt proof leaves the lock of the next height unknown, which counted as a
precommit, and only rounds resolve it.

**Fix.** The problem line follows the node's status. At its halt height, a node ignores an unknown lock of the next height unless the key has voted there.

**Tests.** `TestUnknownLockAboveHaltHeightCountsOnlyAfterVoteThere`.

**Cost.** The bound is wrong if the key did precommit there through a node without the setting, and its signer was then restored from an older backup.
A stale answer needs that of a third of the power.
