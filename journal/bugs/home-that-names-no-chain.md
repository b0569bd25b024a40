# A home from before its chain let a key sign a reused chain ID (K5, K10)

**Found by:** a model that wrote none of the code, which doubted that [this limit](../limits/reset-without-record.md) was one.

**Symptom:** A backup predated the first pin, or the first block of a CometBFT chain. After a reset under the same ID, `signer recover` or `signer resume` let its key sign old heights again.

**Cause:** Both commands took the absence of a former chain in the home as proof that there was none.

**Fix:** `signer recover` refuses a native key whose home has no pin. `signer resume` refuses to end a pending claim floor without complete logs. The home still opens, and its
other keys move. `--never-reset` states what the home cannot show.

**Cost:** One more flag after a recovery from a home of 0.1.0, or from a backup that was made before the launch.

**Tests:** `signer/admin` `TestRecoveryFromHomeWithoutPinNeedsStatement`, and `test/stock` `TestMockChain/PendingFloorDelaysClaimAfterRecovery`.
