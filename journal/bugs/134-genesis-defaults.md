# The documented genesis defaults did not apply

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** A file without `version` or one of the `params` was refused.

**Cause:** It was decoded over a zero value.

**Fix:** It is decoded over the defaults. Zero was invalid for each, so no accepted file changes its hash.

**Test:** `TestEditedGenesisIsReadAsWrittenOrRefused`.
