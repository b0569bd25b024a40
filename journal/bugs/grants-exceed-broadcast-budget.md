# Collections of grants exceed a live chain's budget for broadcasts

**Found by:** a calculation for 1,000 validators in [round windows](../decisions/round-windows.md#costs), and then a trace of 26 keys on three nodes.

**Symptom:** peers dropped a collector's challenges and bundles, so a height in round 3 stalled until they no longer counted the chain as live.

**Cause:** a validator has 8 tokens, and one more every 4 s. A collection takes up to 26 at 1,000 validators. On a small network one node collects at several heights in a row,
and each request that crossed its own bundle started a further collection.

**Fix:** a validator whose budget is used up draws on a reserve that all share. A larger budget for each would have multiplied what a third of 1,000 validators can flood.
The collector also drops the copies of a request that it has just served.

**Tests:** `TestLiveChainCarriesCollectionOfGrantsButNoFloodOfAllValidators` and `TestRequestsThatCrossTheirBundleStartNoFurtherCollection`.
