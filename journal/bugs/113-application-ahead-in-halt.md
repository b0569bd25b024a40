# Deleting data/ in a halt kept the chain halted

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** A needed validator whose external application had kept its state never voted again.

**Cause:** Only the next header proved the engine state of the application's height, and that block needed this
validator.

**Fix:** The node proves the state before that height, and derives the next from the block's results. Those set the next
validators, so peers that are endorsed by over a third of the power must agree. Any two peers would have been enough for
liveness, but two hostile ones could then have chosen the validators for which this key votes. A node with a key
also asks validators that are no direct peers for the hash of their state, by signed, routed messages, which pass sentries.
If no third of the power is reachable besides its own, its status says to empty the application's data too.

**Test:** `TestFollowApplicationToHaltHeightOnlyWithOverOneThird`, `TestFollowApplicationWithReportsOfDistantValidators`,
and on real processes `TestResumeAfterValidatorBehindSentryLosesItsData`.
