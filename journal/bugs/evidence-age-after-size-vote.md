# A vote on the block size revived expired evidence

**Found by:** a model that wrote none of the code, testing storage and staking on 0.4.0 (storage-1).

**Symptom:** After one successful `vote-block-size`, evidence of age 524 committed under a limit of 520. A delegation from after the offense lost 5%.

**Cause:** Any update of the consensus parameters switched expiry to CometBFT's rule, which needs both an age in blocks and an age in time. The time of an
old block is a sample, up to 1/16 of its age late, so evidence outlived `max_evidence_age_blocks`. The application forgets a deposit's start after
`unbonding_blocks`, which may equal that limit, and then counts it as old stake.

**Fix:** Under rules version 5 the time applies only if `max_age_duration` differs from the one that the engine derives from the age in blocks. A flag
for "the application has set the evidence parameters" would have needed a new field in the state, and would not have repaired a chain that has already voted.

**Test:** `TestNewBlockSizeKeepsTheEvidenceAge`, which also pins the behavior of version 4.
