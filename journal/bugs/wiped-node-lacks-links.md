# After a sync with a trusted block, a key did not sign

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** The signer asked for a manual pin, although peers held the links from its trust root.

**Cause:** The node fetched only the links above its trusted block.

**Fix:** `repairLinks` (118-damaged-link.md) treats the missing ones as a gap, from the genesis validators on.

**Test:** `TestFetchLinksBelowTrustedBlock`.
