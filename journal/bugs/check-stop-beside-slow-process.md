# `check-stop` said Yes beside a slow disk or a slow standby (operator-2, operator-3, K99)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** With flushes of 900 ms on the witness, or 1.5 s on the standby, the key missed 22 to 28 of 30 blocks after the Yes. A key whose
nodes had stopped asking counted as signing for two minutes.

**Cause:** Only a write that had been pending for a second counted against a replica. A node was judged by one height, which a report
could supply, and `--wait` returned at the first favorable sample.

**Fix:** The key holders [time each node's precommit requests](../decisions/stop-check-from-timing.md), and report their recent writes. The status uses
the same evidence for `survives_failure`, two notices, and the age at which a signature stops counting.

**Test:** `TestTimelinessCountsConsecutiveHeights`, `TestStopCheckOfNativeKeys`, `TestStatusNamesWhatCouldNotTakeOver`. Both original scripts now get a No.

**Cost:** A node counts as able to take over only five heights after it has caught up, and never on a key holder of 0.4.0.
