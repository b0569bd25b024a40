# An old node certificate served another chain

**Found by:** a model that wrote none of the code, testing upgrades.

**Symptom:** A certificate of the first release obtained votes for the key's entry on another chain.

**Cause:** It names no chain, which counted as any chain.

**Fix:** An entry that is added for a private key which already has one is marked as reused, and needs a certificate that names its chain.

2c8fdea wrote no such mark, so among its entries the first is derived: `key reuse` leaves an entry unactivated, and only the first release's
`key generate` activates one at revision 1. If that does not decide, the certificate serves neither.

**Tests:** `TestCertificateWithoutChainServesOnlyFirstChain`, `TestCertificateWithoutChainServesNoEntryReusedInVersion2`.

**Cost and alternatives:** In an undecided case such a node stops at the upgrade, so the upgrade has a step that replaces its certificate.
Deciding by the other certificates of an entry was rejected: issuing one could then cut off a running node.
