# A distant key misses blocks that commit in round 3 or later

**Found by:** a model that tested [round windows](../decisions/round-windows.md) on real processes, and wrote none of them. It is a regression of that change, and is open.

**Symptom:** 7 of 26 equal keys are down, so absent proposers push 7 of 42 heights to rounds 3 to 7. A healthy key missed 3 and 4 of those blocks at 120 ms from its peers, 7 at 200 ms,
and one at 50 ms from its signer. The build before windows missed none. With an application that rejects rounds 0 to 2, a node's 500 keys all missed 3 of 10 and 3 of 14 blocks. The host was overloaded.

**Cause,** from the code and not traced: the rounds of absent proposers pass at once, so a request one or two rounds ahead gives no lead time. Nearer keys get their grants first, and form a quorum.
The collection ends with the decision, so the distant key cannot sign a late precommit.

**Why the windows stay:** without them a clone can sign twice, which is worse. Not tried: a collection that continues until the next proposal, and a request as soon as a node expects three absent proposers.
A longer first window would lengthen every resumption, which already takes up to 30 s on slow links.

**Test:** `test/known/distant_key_misses_late_rounds.py`, an expected failure.
