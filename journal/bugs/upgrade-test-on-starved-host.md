# The upgrade test's set-up fails when 0.1.0 falls behind

**Found by:** a run of `test/upgrade` beside the simulator and 14 other networks, at a load of over 100 on 32 cores. It is open.

**Symptom:** the first transfer of `TestChainContinuesAfterAnUpgradeInMidHeight/229d78f` was refused with "node is catching up at height 11".

**Cause:** at that point every process is the released 0.1.0, with blocks of 100 ms. Its log shows that the node fell two blocks behind for 107 ms, so the refusal was right. No current code had run.
The test assumes that a node which has answered one query stays current. A longer block interval would narrow that race, but would lengthen its 205 blocks, and has not been tried.
