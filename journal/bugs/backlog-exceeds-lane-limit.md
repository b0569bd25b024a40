# A restarted node took an honest lane's backlog for an excessive rate

**Found by:** a model that wrote none of the code, with real processes.

**Symptom:** With blocks of 200 ms and 2.2 MB a second in one lane, a restarted follower refused all 45 submissions of the next 45 s with `no lane`.

**Cause:** A new subscription starts with the batches of 3 s, but a lane could exceed its rate by only three blocks. The node dropped the lane for 30 s, and then got a new backlog.

**Fix:** The limit includes what an honest owner can seal in the 10 s for which peers retain batches.

**Cost:** A [faulty owner's](faulty-owner-throttles-chain.md) burst grows by as much: by 3 MB among 24 lanes with the default parameters, and by 18 MB among four.

**Test:** `TestBacklogOfAnHonestLaneIsNoExcessAtAShortInterval`. In the script, the follower then accepted 44 of 45, on busy cores.
