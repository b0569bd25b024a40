# A stock key's recorded precommit was signed after a later prevote for another block

**Found by:** a model that wrote none of the code, testing the lock of stock keys.

**Symptom:** Replica a alone logged a precommit for X in round 0, and b and the witness issued a prevote for Y in round 1. After a restart of
the witness, a signed the precommit. Beside 4% of faulty power, a CometBFT chain forked. A resume or a migration signed it too.

**Cause:** A peer proof and a resume accept a recorded vote below the mark, because it may have been released. Only prevotes were checked
against locks, which assumes that each replica accepts its votes in order.

**Fix:** A replica that accepts a precommit for a block after its mark has reached a later prevote still logs it, so the slot gets no rival.
But it neither acknowledges the vote nor counts itself, until it learns that the vote had a majority. A migration carries it only if it is issued.

**Tests:** `test/stock` `TestRecordedPrecommitIsNotSignedAfterLaterPrevote`. `signer/lease` `TestRecordedPrecommitIsNotIssuedAfterLaterPrevote`, and
`TestIssuedPrecommitIsRepeatedAfterLaterPrevote` for the converse. `spec/stocklock.pml` forks with `LATE_PRECOMMIT_COUNTS`. It does not model the replicas.

**Cost:** A released precommit of an earlier round is not repeated if every replica that knows it as issued is down or has lost that note.
A replica on 2c8fdea still counts itself.

**Rejected:** Not accepting the vote. The logs would then no longer determine it if it was released.
