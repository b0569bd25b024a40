# An old timestamp that matched the tag gave a lease

**Found by:** a model that wrote none of the code, reading the lease.

**Symptom:** One in a million of another signer's precommits has a given tag. A fenced copy that read one got a lease
for the next heights.

**Cause:** Any precommit with the tag counted as the own one.

**Fix:** Without a lease, it counts only if a recent vote in a log has that tag.

**Test:** `signer/lease` `TestOldTimestampWithTheTagGivesNoLease`.
