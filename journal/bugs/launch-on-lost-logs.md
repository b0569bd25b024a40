# `signer resume --height 0` accepted visibly lost logs (K12)

**Found by:** a model that wrote none of the code, reading the exceptions of a resume.

**Symptom:** A key prevoted at the first height, and its logs and its node's lost that vote. The resume took the chain for a new launch, and the key could sign the slot again.

**Cause:** Any key could launch a chain without complete logs, although only a key that has arrived without a history needs that.

**Fix:** A key that was generated, imported with its history or recovered needs complete logs at a launch too.

**Cost:** If such a key loses its logs before the first block, and the chain needs it, the genesis needs a new key or a new chain ID.

**Tests:** `safety/lease` `TestKeyThatHadLogsCannotLaunchWithoutThem`, and `test/stock` `TestMockChain/LaunchOnLostLogsIsRefused`.
