# A relaunched chain halted if a signer restarted after block 1

**Found by:** a model that wrote none of the code, testing relaunches.

**Symptom:** With keys from `key reuse`, a restart before the first claims left all power restored, for good.

**Cause:** An imported record was intact only at height 1, and complete only after a vote under a claim.

**Fix:** Entering a group under `signer confirm-launch` makes the record durably complete. It then holds the fenced rounds and every later
vote.

**Tests:** `TestLaunchedKeyIsIntactAfterRestartBeforeFirstClaim`. The reproduction needed the launch step.
