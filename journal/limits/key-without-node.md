# A key can get power while its node does not run

**Found by:** a model that wrote none of the code, testing the fixes of storage and staking.

**Symptom:** The unit of a key on trial completes an offline third, and the chain halts until that key or another
validator votes. Either a validator stops after the trial has begun, or a jailed validator returns to a chain with a
total power of 2.

**Cause:** Blocks show nothing of a key before it has power, so the chain sees the same as for a key whose node runs,
which must be admitted. Later absences are in the future. A margin only moves the boundary, and refusing the return from
jail would exclude that validator for good.

**Fix:** None is possible. A third of the voting power is offline, so the halt is the promised one.

**Test:** `test/known/rotation_at_bare_quorum.py`.
