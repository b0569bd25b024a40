# `blockchain` omitted the former chain's headers from a range across a takeover

**Found by:** a model that wrote none of the code (tops-8).

**Symptom:** With a last former height of 11, the range 9 to 13 gave only 13 and 12, and no error.

**Cause:** The method listed either earlier headers or stored blocks, by its highest height.

**Fix:** It chooses the source for each height.

**Test:** `TestEarlierHeadersAreServedAsByTheFormerChain`.
