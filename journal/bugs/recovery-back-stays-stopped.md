# A recovery back to a stock key's first cluster timed out

**Found by:** a model that wrote none of the code, testing the fix of bug 39.

**Symptom:** `signer recover` failed with "another signer has used this key", and the key did not sign.

**Cause:** The returning cluster stops the key for the lost cluster's precommits, and the recovery left that stop. The end of a
retirement clears it, but the key is not retired if the first recovery used a copy of the admin home.

**Fix:** The first recovery from a home clears a stop from before the command, once 10 commits have followed it. A new cluster
would have no such stop either, and the key still needs an election. Otherwise the command names `signer resume`: on a repetition,
the stop may be that of a third signer, which has only paused.

**Test:** `test/stock` `TestRecoveryClearsOnlyStopThatPrecedesIt`.

**Cost:** A halt, a repetition, or a node that is behind the stop's commit at the start still needs that resume.
