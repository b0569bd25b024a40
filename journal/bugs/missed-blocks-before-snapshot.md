# Blocks that a node skipped with a snapshot were not counted as missed (operator-15)

**Found by:** a model that wrote none of the code, stopping both nodes of a key until their peer had pruned.

**Symptom:** The counter rose by 7 or 8 after an outage of about 200 blocks.

**Cause:** A node reports only the commits that it applies.

**Fix:** A node reports the heights that it has skipped, before it asks for a vote. A replica counts those above its mark, if it is part of a majority.

**Failed attempt:** The node first read the mark from a majority, and then reported the misses itself. One of two runs counted 3 of 98 blocks. By reading, the other node had
reported a later run first, or had raised the mark; and a replica ignores a run below one that it has.

**Open:** A node that starts empty, or returns to a jailed key, reports nothing. It cannot know at which skipped heights the key was a validator, and would count the whole time in jail.
A key that is jailed and released within the skipped heights is overcounted for that reason.

**Tests:** `signer/session` `TestHeightsThatSnapshotSkipsCountAboveMark`, and `test/known/missed_blocks_before_snapshot.py`.
