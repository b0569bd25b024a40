# Claims reach the proposer a block late

**Found by:** runs of [the main job](missed-vote-in-main-job.md), and a model's restart of the replicas of 400 keys.

**Symptom:** keys whose first claim missed block 1 signed only skips at height 3. After a restart of all replicas, some of 400 keys on one node missed seven blocks instead of four, and some of 1,000 missed 18.

**Cause:** a node sent at most 64 claims, and sent them again only after a block or when it had a new one. It also never reached the proposer of a round above 3.
We guessed that this explained the launch too, but with it fixed, 60 keys on one node still missed height 3 in 9 of 12 launches.
A trace showed the cause there: the claim was signed only after the halt proof, in two exchanges that took 230 to 300 ms for 60 keys, and block 1 was proposed after 300 ms.

**Fix:** the node sends every claim, in messages of 64, to the proposers of the current and the next two rounds too. It repeats them within a height, after 250 ms at first. A new claim no longer resends all others.
A first claim is signed before the launch, and sent with the halt proof. Sending it earlier would let a copy of the key that gets no proof displace the one that does. No key then missed a block in 8 launches.

A model that read this code found that a stranger could have 64 forged claims verified for each message. An invalid claim now ends its message (`TestForgedClaimEndsItsMessageAndStaleOneDoesNot`).

**Left:** a key whose halt proof comes after the proposal of block 1 still misses height 3.

**Tests:** `TestForwardEveryClaimOnceAndRepeatItWithinHeight`, `TestFirstClaimIsSignedAheadAndSubmittedWithHaltProof`, and `test/known/restart_with_many_keys.py`.
