# With 10 s blocks, resumption took over 30 s

**Found by:** a model that wrote none of the code, testing documented settings.

**Symptom:** Commits resumed after 30.3 to 33.1 s.

**Cause:** A halt proof began after three block intervals.

**Fix:** A node waits for at most one interval and 6 s, and a replica for one interval and 3 s. Nothing changes up to intervals of 3 s.

**Tests:** `TestSlowChainResumesInTime`.
