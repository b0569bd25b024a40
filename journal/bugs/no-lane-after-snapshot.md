# A node refused submissions for lack of a lane just after a snapshot

**Found by:** [a rerun of earlier reproductions](../decisions/release-runs.md#the-nine-reproductions-that-did-not-pass), in 8 of 12 first requests.

**Symptom:** For about 1.5 s after its sync, a follower answered `no lane` at once.

**Cause:** A submission waits for a lane only within 5 s after the node has lost its last one. That time had run out during the sync, in which the node follows no lane.

**Fix:** The 5 s start again when the node follows the lanes again, which it now also checks at each block.

**Test:** `TestClientWaitsForALaneAfterASnapshot`. As real processes, a follower that waited 6 s for its peers and then caught up gave that refusal in 2 of 4 starts before, and in none of 4 after.

## Refusals at a launch

[The refusals in the first 7 s of a chain](../decisions/mesh-real-processes.md#latency-in-virtual-time) (K97) have another cause. In two runs of 32 validators in virtual time, with 2,112 and 182 refusals, the lanes refused nothing.
The second logged each cause: all went to nodes that were still catching up at height 2, since the load starts before every node has that block. That answer is true, and the client changes nodes.
