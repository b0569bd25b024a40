# A stalled journal collected goroutines, and blocked the retry of a registry write

**Found by:** a model that wrote none of the code, by reading. It was not reproduced on real processes.

**Symptom:** Suspected from the code: each search or export starts a flush that nobody joins, and a failed registry write is never repeated.

**Cause:** Each request flushed in a goroutine of its own, and one loop ran both the periodic flush and the retry.

**Fix:** One goroutine flushes, and requests wait for its next flush for at most a second. The retry has its own goroutine.

**Test:** `TestRequestsShareOneFlushAfterStalledOne`.
