# Attesters that migrated live forgot a pending claim

**Found by:** a model that wrote none of the code, reproducing a limit that the model checking had noted.

**Symptom:** A restored source proved a halt beside the target of its handover, and both signed.

**Cause:** Only a handover carried the attester's state to its new cluster.

**Fix:** A replica signs its key's migration only with the digest of the pending claims that the target holds durably. From then on it
counts as storing no claim, and nodes submit a claim as soon as a majority has signed it. Requests are not carried, so an attester with a
claim newer than the retirement cannot call a handover uncontested.

**Tests:** spec/attester.pml with `LIVE_MIGRATION`, `TestAttestersKeepPendingClaimThroughLiveMigration`,
`TestAttesterThatHasSignedItsMigrationStoresNoClaim`. The reproduction's halted `key migrate` no longer exits with 0; a copy ignores that.

`TestRestoredSourceStaysFencedAfterAttesterHasMigrated` runs the real binary.

**Cost and alternatives:** A validator whose migration is interrupted during a halt does not count toward other handovers until it is
repeated. Expiring a handover after two heights was rejected: the claim usually misses the first block, so most handovers would have needed
a renewal.
