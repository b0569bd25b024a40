# The last trust root before a halt stayed out of the registry

**Found by:** a model that wrote none of the code, by reading.

**Symptom:** A backup from a halt could hold a root that was up to a minute older than the log's.

**Cause:** A raise within a minute of the last was reported only with the next height.

**Fix:** A timer reports it.

**Test:** `TestLastTrustRootBeforeHaltIsReported`.
