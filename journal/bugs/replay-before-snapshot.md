# A replay kept an emptied application from its snapshot

**Found by:** a model that wrote none of the code (K64).

**Symptom:** A node whose application was emptied, and whose next block peers had pruned, never synced: "OfferSnapshot returned REJECT".

**Cause:** It replayed its own blocks before it had any peer, and a Cosmos SDK application restores a snapshot only while it is empty.

**Fix:** The replay to an empty external application waits for a peer's answer, for up to 10 s. If peers have pruned the next block, a snapshot replaces it.

**Test:** `TestAskPeersBeforeReplayToEmptyApplication`, which replaces the expected failure.

**Cost:** Such a node starts up to 10 s later while all its configured peers are down.
