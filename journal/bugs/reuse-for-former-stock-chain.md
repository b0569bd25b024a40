# `key reuse` let a CometBFT key sign its former chain ID again (K8)

**Found by:** a model that wrote none of the code, with a key whose first chain had ended under 0.4.0.

**Symptom:** After a relaunch only the key's new entry moved to another cluster. A reuse there for the former, reset chain ID signed 46 slots again.

**Cause:** The removed entry brings the former chain's trust root, but one of 0.4.0 has no block hash. Only a recovery asked for a statement then.

**Fix:** A reuse for a removed entry makes the claim floor pending if the chain has a root. A hash does not help, since other keys may have stored it from the reset chain.

**Cost:** Such a key waits for `signer resume --never-reset`, and cannot launch a chain under that ID.

**Test:** `signer/admin` `TestReuseForFormerChainNeedsStatement`.
