# Quick restarts were reported as "node key is in use twice"

**Found by:** a run of random faults (seed 31007). The cause comes from the code; that run's logs were not examined.

**Cause:** A peer reports a conflict when a process that it has replaced connects again. It can also complete an old handshake of a process that has ended, and the node believed the report for 30 s.
Signers were not affected, since they need a proof.

**Fix:** The log and the status now need that proof too: the other process's signature of this one's incarnation, which no earlier process can make. The peer's own message says only that the process was replaced.

**Cost:** A true conflict is reported one redial later.

**Test:** `TestLateHandshakeOfEndedProcessIsNoIdentityConflict`. `TestReportSharedNodeKeyToBothNodes` covers a true conflict.
