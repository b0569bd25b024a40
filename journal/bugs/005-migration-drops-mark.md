# A live migration dropped the source's mark

**Found by:** a model that wrote none of the code, testing chain resets.

**Symptom:** After a reset under the same chain ID, the target signed the key's old heights again.

**Cause:** The target got only the height of the claim in force.

**Fix:** Before the source signs the claim, the plan gives every target replica a mark or fenced rounds that lie above the proven height.

**Tests:** `TestLiveMigrationCarriesMarkAboveChain`, `TestKeySignsNoOldHeightAfterReset` (real binary).
