# Resumption took 40 s after applications had hung for ten minutes

**Found by:** a model that wrote none of the code, testing the core.

**Symptom:** Three of five applications hung, and two continued. The next block came after 38 to 40 s, and later the longer they had hung.

**Cause:** Each turn of a hung node left a build waiting. When the application continued, each of them counted as slow and sent a notice, and each notice added 2 s to every node's wait for the proposer that still hung.

**Fix:** A build's duration excludes its wait for an earlier build. The same run then resumed in 10 s.

**Test:** `TestBuildsThatWaitedForAHungOneAreNotSlow`.
