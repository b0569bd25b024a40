# The signal for a profile ended a process that was starting

**Found by:** a run on several machines, which repeated `network run --profile` after a power loss.

**Symptom:** Nodes exited with `user defined signal 1`.

**Cause:** Time 0 had passed, so the signal followed the start at once, before the child had a handler.

**Fix:** Children start with both profile signals blocked. Go unblocks a signal when the program asks for it, so the profile then starts.

**Test:** `TestProfileSignalsDoNotEndProcessWithoutHandler`.
