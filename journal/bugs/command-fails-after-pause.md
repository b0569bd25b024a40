# An admin command failed after a pause of its own host

**Found by.** CI: `TestEveryCommandKeepsItsRulesUnderFaults` under the race detector, on a saturated host.

**Symptom.** `key generate` reported that all three running replicas had timed out in the TLS handshake.

**Cause.** The wait for a majority compared its 15 s with the time after an attempt. A pause expires every open dial and uses up that time, so the command failed
without asking again. That the failed run had such a pause is inferred from the three simultaneous timeouts.

**Fix.** Only an attempt that began after the timeout fails the wait, as in the delivery of a change.

**Cost.** With a silent majority, a command fails one attempt later: `key generate` after 25 s instead of 20.

**Test.** `TestWaitForMajorityTriesAgainAfterPause`.
