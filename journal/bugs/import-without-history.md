# An import without a history signed a reused chain ID (K5, K10)

**Found by:** reading the code, while fixing [resets without marks](reset-pinned-without-marks.md). Two scripts reproduced it on real processes.

**Symptom:** A chain was reset under its ID, and a key was imported with `--no-history`. It signed its old heights again, although every statement of its operator was true.
After `cometbft unsafe-reset-all`, the refusal of the empty state file even advised that flag.

**Cause:** The import took an unknown history as proof that no former chain existed. [`signer recover`](home-that-names-no-chain.md) had already stopped doing so.

**Fix:** A key that is new to the cluster needs a state file, or `--never-reset`. Nothing else can tell the two chains apart, so a false statement still allows double signatures.

**Rejected:** Deleting `--no-history`, which is the only safe import after a power loss of tmkms or Horcrux. Importing the key and fencing it until a statement: the command would succeed
after the former signer was stopped, and the key would miss blocks until someone read the status.

**Cost:** A script for 0.4.0 that imports without a history needs one more flag.

**Test:** `signer/admin` `TestNewKeyWithoutHistoryNeedsStatement`. Both scripts ended at the refusal, and now show [what remains](../limits/reset-without-record.md).
