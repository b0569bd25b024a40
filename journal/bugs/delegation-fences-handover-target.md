# A delegation after a handover halted the chain

**Found by:** a model that wrote none of the code, checking [an earlier fix](handover-outlives-validator-set.md).

**Symptom:** A key of 55% migrated in a halt, and the next block delegated one unit. Two blocks later the chain halted with 75% online.

**Cause:** Any change of the validator set ended the target's membership. That made it intact instead of continuous, so its halt proof needed 88%.

**Fix:** Membership no longer depends on the validator set. A separate check before each vote requires a covered height. The target keeps the storage proof in
memory, and covers each height in which its attesters still have a quorum. If they lose it, a new storage proof suffices, which needs only two thirds.

**Tests:** `TestHandoverTargetStaysContinuousAfterPowerChange` and `safety/storagequorum_test.go`. The script that showed the halt passed three times.

**Cost:** One more log record per height between a handover and its claim.
