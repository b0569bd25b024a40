# The checker judges windows by recorded times

**Problem.** The runner applies events one at a time, and the checker used the scheduled windows. With five validators, a deliberately slow
snapshot delayed a kill by 7.7 s, and the checker reported five commits "in a halt" that had not begun.

| Option | Result |
|---|---|
| Apply events concurrently | Not built. A restore must follow its kill, and a kill during a snapshot changes what the snapshot holds |
| Delay the whole timeline | Not built. Hosts of one run would drift apart, and the load keeps its own schedule |
| Fail any late run | Not built. A busy host would fail runs in which the product is right |
| **Move each boundary with the last step before it** | Chosen |

A halted window starts later if the steps just before it were late, and ends later if the restart was, so a late restart lengthens the
checked time. It never ends after a later step. Resumption counts from the recorded restart. The 3 s for which a trigger may hold an event are no delay, since
scenarios allow for them. Delays are rounded down to 100 ms, so a punctual run is judged exactly as before. A delay above 10 s, a step that was never
applied, and a window with no time left each fail the run. Whether some node must report the halt still depends on the scheduled length: otherwise
a delay of 100 ms would have disabled that check in a window of 10 s.

**A gap in the first version,** found by another model with planted violations: any late step moved the start of a halted window. A wipe that waited
7 s behind a restore hid five commits after a punctual kill. Steps that stop no vote no longer move that start. The checker still cannot tell
which of the other steps a halt or a resumption needs, so an unrelated late one can relax a window by up to 10 s. The report shows each such move.

**Tests.** `TestLateWipeExcusesNoCommitAfterAPunctualKill`, `TestWindowsFollowRecordedEventTimes`, `TestResumptionCountsFromRecordedRestart`, `TestScheduleDelayExcludesTriggerTimeout`.
