# A distant node that had left the lanes never caught up

**Found by:** a model that tested the limits (limits-4). Its test, with a pause of 8 s at 1.6 MB/s, passed by the time of this fix. A pause of 20 s, or a load of 2.4 MB/s, showed the bug again.

**Symptom:** The operator's nodes were 200 ms from all others, on 100 Mbit/s with 0.1% loss. After the pause they stayed behind on a healthy chain, and their key signed nothing.

**Cause:** Over 15 blocks behind, a node fetched each block whole over one connection, which took several intervals. It returned to the lanes only three blocks behind.

**Fix:** It [fetches recent blocks in parts](../decisions/catch-up-in-parts.md) from all peers, and follows the lanes from twelve blocks behind if its core and downlink have room.
As real processes with a new seed, the key signed again 11 s after a pause of 20 s at half the link rate and load, and 19 s after one at 2.8 MB/s.

**Tests:** `TestNodeWithoutLanesFetchesEachPartOfOldBlocksOnce`, `TestNodeWithoutLanesAcceptsHintsOnlyFromDistantPeer` and `TestNodeThatStaysBehindFollowsLanesAgainUnlessItIsBusy`.
