# A distant key misses blocks that commit in round 3 or later

**Found by:** a model that tested [round windows](../decisions/round-windows.md) on real processes, and wrote none of them. It was a regression of that change.

**Symptom:** 7 of 26 equal keys are down, so absent proposers push 7 of 42 heights to rounds 3 to 7. A healthy key missed 3 and 4 of those blocks at 120 ms from its peers, 7 at 200 ms,
and one at 50 ms from its signer. The build before windows missed none. With an application that rejects rounds 0 to 2, a node's 500 keys all missed 3 of 10 and 3 of 14 blocks. The host was overloaded.

**Cause:** the rounds of absent proposers pass at once, so a request one or two rounds ahead gives no lead time. Nearer keys get their grants first, and form a quorum.
The collection ends with the decision, so the distant key cannot sign a late precommit.

**Fix:** the collection continues until the next block, and the key postpones its votes of that height while its precommit waits. One request covers all rounds up to a reachable proposer.
[The decision](../decisions/window-ranges.md) has the options and costs.

**Tests:** `TestKeyIsGrantedLateForBlockThatCommittedWithoutIt`, and `test/known/distant_key_misses_late_rounds.py`, which missed no block at 120 and 200 ms. The case of 500 keys was not repeated.
