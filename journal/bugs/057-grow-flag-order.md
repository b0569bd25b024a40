# `signer grow` with reordered flags blocked every later change

**Found by:** a model that wrote none of the code, testing operator commands.

**Symptom:** The first replica adopted another member order than the new ones had, and no majority accepted a change afterwards.

**Cause:** The command checked only that the new replicas answered.

**Fix:** It reads their registries first, and changes nothing unless names, order and roles match.

**Tests:** `TestFailedGrowthChangesNothing`.

That test found another stall: if the first replica stopped right after the growth, the node drafted a claim without its machine, which
the other two refused. `ListMembers` now keeps the members of a smaller predecessor.
