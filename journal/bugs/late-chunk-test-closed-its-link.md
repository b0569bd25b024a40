# The test of a late snapshot chunk closed its own link

**Found by:** CI under the race detector, once, on a busy host.

**Symptom:** `TestContinueRestoreAfterChunkFails/late_response` counted two restores instead of one.

**Cause:** The test. Its server slept 4.5 s in the connection's handler, which also held the pongs. If the request came just before the first ping, the client closed the link as silent:
4 of 4 runs with the request delayed by 750 ms. If the new connection then took until 5 s, the node abandoned the download, as it should for the built-in application.

**Fix:** The response is still 4.5 s late, but a timer sends it. The test passed 20 of 20 runs under the race detector on three busy cores.
