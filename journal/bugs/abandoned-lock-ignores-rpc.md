# A repeated export with `--abandon-lock` ignored a block that an RPC showed

**Found by:** a model that wrote none of the code, testing the lock of stock keys.

**Symptom:** After a refused export, the flag signed a prevote against the lock although an attached node had committed that height.

**Cause:** The first attempt had retired the key, and a retired key's view of the chain is not updated.

**Fix:** With the flag, the command asks the RPCs itself. That costs up to a few seconds.

**Test:** `test/stock` `TestAbandonedLockYieldsToCommittedBlock`.
