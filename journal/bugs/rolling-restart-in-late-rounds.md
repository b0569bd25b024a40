# A fast rolling restart misses blocks that commit in round 3 or later

**Found by:** a model that tested [round windows](../decisions/round-windows.md) on real processes. It is a regression of that change, and is open.

**Symptom:** two or three replicas restarted 0.25 s apart, while absent proposers pushed consecutive heights past round 2. The key missed two or three blocks. With 2 s between restarts it missed none.

**Cause:** a grant names processes. After two restarts no majority of the running ones is in it, and attesters refuse a new request for the same windows, at that height and the next.

**Attempt:** with [shorter windows and a late collection](../decisions/window-ranges.md), the script still missed two blocks. A process could inherit the place of the one that its peer proof has evicted,
but that changes who may sign in a window, and needs a model of replicas within a grant, which `spec/window.pml` lacks. It was not built.

**Test:** `test/known/rolling_restart_in_late_rounds.py`, an expected failure.
