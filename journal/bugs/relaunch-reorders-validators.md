# A relaunch lost the age of validators

**Found by:** a model that wrote none of the code, testing the chain's rules.

**Symptom:** At equal power, the younger validator kept its place in a full set.

**Cause:** `InitChain` inserted validators in the engine's order, by power.

**Fix:** From rules version 3 it inserts them in the order of `app_state`.

**Test:** `TestGenesisKeepsTheOrderOfItsValidators`.
