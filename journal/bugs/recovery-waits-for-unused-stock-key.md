# `signer recover` waited for an unused CometBFT key (stock-11)

**Found by:** a model that wrote none of the code, with a generated key that never had a node.

**Symptom:** The command waited until its timeout, so it activated none of the keys that had long been signing.

**Cause:** A key counted as unused only with a proof of its voting power, which a CometBFT key never has.

**Fix:** A CometBFT key without an RPC and without a connected node counts as unused.

**Test:** `signer/admin` `TestStockKeyWithoutNodeIsUnused`.
