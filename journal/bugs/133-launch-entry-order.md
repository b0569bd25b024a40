# The documented launch failed for an owner with several keys

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** `genesis create *.entry` refused the nonces, and named no file.

**Cause:** Entries executed in the order of their file names.

**Fix:** They execute in nonce order, errors name the file, and the manual says to number them.

**Test:** `TestLaunchEntriesExecuteInNonceOrder`.
