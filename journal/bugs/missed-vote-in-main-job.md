# A key missed one block of the main job

**Found by:** one of three runs of `jisoo.json` at `5786a171`, on a quiet 32-core machine. It is open.

**Symptom:** the worst key signed 99.44% of the blocks. The run passed its checks, and made 1.01 blocks/s with no interval over 1.33 s. Seven signing requests were unanswered, as in another run that missed nothing.
Four runs of `3569047f` missed no block, which is too few to tell a regression from a rare event.

**Cause:** unknown, since the history was not kept. With intervals that short, no proposer can have waited its full 1.5 s for that key.

**Test:** none. Run the scenario with `--history`, and look for the block whose `last_commit` lacks one of the operator's keys.
