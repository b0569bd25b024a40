# The signer status was ready in a halt after all nodes of a key had restarted

**Found by:** a model that wrote none of the code, checking a record of statuses under faults.

**Symptom:** For about 5 s the status showed no problem.

**Cause:** Only the connected nodes' reports counted, and a node needs seconds after its start to report a halt.

**Fix:** A replica remembers the height of a confirmed halt, and shows it until any sign of a later height.

**Tests:** `TestShowHaltAfterEveryNodeHasRestarted`.

**Cost and alternatives:** It ends 15 s after the last report, because a jailed key may see no later height. A replica that restarts with
the nodes has no such memory.

## Nodes that were down when the halt began

**Symptom:** No node had reported the halt, so there was nothing to remember. The status was ready for 4 to 6 s after the node's return.

**Fix:** The absence of a report is no longer evidence. A node's state is `current` only with a report of a halt, a recent block, or requests
that have advanced three heights. A key without such a node has the phase `unknown`. The status message already had that state, so none changed.

| Evidence alone | Why it does not suffice |
|---|---|
| The last block's time | A replica with a fast clock would never be ready, and neither would one beside a slow block |
| Advancing requests | Every start on a live chain would be `UNKNOWN` for three blocks |
| One new signature | A node that fetches the last block of a halted chain votes at the next height |

**Tests:** `TestNodeIsCurrentOnlyAfterItHasShownWhetherChainIsLive`, `TestNativeKeyNeedsCurrentNodeToCountAsSigning`, and
`test/known/ready_after_node_restart.py`, which showed `ready` before the fix.
