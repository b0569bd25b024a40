# One standby at its halt height made a planned stop

**Found by:** a model that wrote none of the code, in seed 9016 of [its random faults](unrepeated-record-violations.md).

**Symptom:** `signer status` said "the chain is halted as planned" while the key was in every commit. With blocks of 2 s and `--halt-height 12` on the standby
alone, the phase was `planned-stop` during block 13, and `check-stop` allowed stopping both nodes.

**Cause:** Any one node's report of its halt height set the plan. That node's record of timely requests also stayed valid, so it counted as able to take over.

**Fix:** The plan holds once every node of the key has stopped, or one has seen the chain halt there. It then outlasts their restarts, as before. The command also
asks every replica, since the primary may be connected to only one. A report of the halt height discards the node's timeliness.

**Cost:** A replica that restarts during a planned halt, beside an upgraded node, hides the plan from `signer status` until that node reports the halt.

**Tests:** `TestStopIsPlannedOnlyOnceNoNodeMayVote` and `TestStopIsNotPlannedWhileNodeOfAnotherReplicaVotes`. The run above now shows `signing` and No throughout.
