# After a takeover, an offense of the former chain got a false time and power

**Found by:** a model that wrote none of the code, testing the takeover of a CometBFT chain.

**Symptom:** An offense of 58 s ago, under a limit of 20 s, committed as 3 s old. Another was reported with the offender's later power, 25 instead of 10.

**Cause:** The history of times and powers starts at the first block, and a lookup below it returned the first sample.

**Fix:** Heights below `initial_height` count as expired. A genesis could carry the former chain's history instead, but also needs the offenses that it has punished, and nothing proves either.

**Cost:** Evidence that has not committed by the last block of the former chain is never punished.

**Test:** `TestOffenseBelowTheInitialHeightIsStale`.
