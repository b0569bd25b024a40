# The signer status was ready in a halt after all nodes of a key had restarted

**Found by:** a model that wrote none of the code, checking a record of statuses under faults.

**Symptom:** For about 5 s the status showed no problem.

**Cause:** Only the connected nodes' reports counted, and a node needs seconds after its start to report a halt.

**Fix:** A replica remembers the height of a confirmed halt, and shows it until any sign of a later height.

**Tests:** `TestShowHaltAfterEveryNodeHasRestarted`.

**Cost and alternatives:** It ends 15 s after the last report, because a jailed key may see no later height. A replica that restarts with
the nodes has no such memory.
