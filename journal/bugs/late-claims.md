# Claims reach the proposer a block late

**Found by:** runs of [the main job](missed-vote-in-main-job.md), and a tester's restart of 400 keys.

**Symptom:** keys whose first claim missed block 1 signed only skips at height 3. After a restart of all replicas, some of 400 keys on one node missed seven blocks instead of four, and some of 1,000 missed 18.

**Cause:** a node sent at most 64 claims, and sent them again only after a block or when it had a new one. At a launch that single copy can precede the route to the proposer.
It also never reached the proposer of a round above 3.

**Fix:** the node sends every claim, in messages of 64, to the proposers of the current and the next two rounds too. It repeats them within a height, after 250 ms at first. A new claim no longer resends all others.

**Tests:** `TestForwardEveryClaimOnceAndRepeatItWithinHeight`, and `test/known/restart_with_many_keys.py`.
