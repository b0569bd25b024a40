# A repeated move replaced the target's stop height (stock-4, stock-6, stock-7)

**Found by:** a model that wrote none of the code, with the real binary.

**Symptom:** A repeated `signer recover` or `key migrate` deleted a stop height that was set on the target, or restored a lifted one. An announced halt did not move.
`signer stop-height` succeeded on a cluster that the key had left.

**Cause:** Every attempt copied the source's entry if the two limits differed, and a lifted stop has the limit of none.

**Fix:** The revision moves with the entry. A first attempt copies it, and a later one only if the source's revision is not lower. If both clusters were changed
between two attempts, the one with more changes wins, and the source at a tie. An exported key takes no stop height.

**Test:** `test/stock` `TestMockChain/StopHeightKeepsLaterChange`.
