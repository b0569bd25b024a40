# Complete results that 2c8fdea had stored were refused

**Found by:** a model that wrote none of the code, testing the fixes of storage and staking.

**Symptom:** With `block_reward` 0, `block_results` refused blocks of 229d78f that 2c8fdea had replayed.

**Cause:** Complete results were recognized by their `distribution` event, which 2c8fdea omitted if nothing was
distributed.

**Fix:** Results also count as complete if their record has format version 2 and is no repair, since the node then
computed them itself.

**Test:** `TestOpenAndServeDataOfFormatVersionOne`, `TestOwnResultsOfTheFirstRulesAreComplete`.
