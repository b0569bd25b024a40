# An accepted genesis file omitted staked validators

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** Validators were deleted from `validators` but not from `app_state`. The first delegation gave them their
power, and the chain halted.

**Cause:** `InitChain` never compared the set with the ranking by stake.

**Fix:** It does, and refuses the file. Files with an earlier `rules_version` are exempt, since their chains must
replay.

**Test:** `TestGenesisMustListEveryStakedValidator`.
