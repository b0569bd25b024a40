# A key misses blocks while two replicas run

**Found by:** reading the code. A model that wrote none of it reproduced that.

**Symptom:** Replica A is silent for over 2 s, and B dies before it returns. A and the witness miss about four blocks, until a claim.

**Cause:** The silence may be that of a memory snapshot, so A needs both peers to rejoin.

**Why it stays:** We designed a rejoin through one peer. That peer would first merge the other's record, and only one of the two would have
the right. This schedule breaks it: a snapshot pauses A; the witness is cut off; A proves a halt and signs with B, as it must; A is reverted,
and reaches only the witness. Those two then have the same memory and messages as in the bug, and signing would be a double signature.
Missing a vote is allowed, so they wait. That rules out this rejoin, but not every other protocol, so the bug stays open.

**Tests:** `TestSilentReplicaDoesNotRejoinThroughOnePeer` runs that schedule, and signs twice without the rule.
`test/known/silent_replica.py` shows the missed blocks.
