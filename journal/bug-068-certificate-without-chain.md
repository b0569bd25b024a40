# An old node certificate served another chain

**Found by:** a model that wrote none of the code, testing upgrades.

**Symptom:** A certificate of the first release obtained votes for the key's entry on another chain.

**Cause:** It names no chain, which counted as any chain.

**Fix:** An entry that is added for a private key which already has one is marked as reused, and needs a certificate that names its chain.

**Tests:** `TestCertificateWithoutChainServesOnlyFirstChain`.

**Cost and alternatives:** For entries that 2c8fdea reused, no file says which came first. Refusing both would stop signing at the upgrade,
so the upgrade has a step that replaces such certificates.
