# The journal listed signed blocks as missed

**Found by:** a model that wrote none of this code, in one run of random faults with a checker of the journal.

**Symptom:** A site with a key holder and the primary was cut off, while the keys migrated and signed for the standby. The primary returned by a snapshot, and that key holder listed three signed blocks as missed.

**Cause:** A replica counted [the skipped heights](missed-blocks-before-snapshot.md) above its own mark, if it heard a majority. But only a peer proof merges marks.
A replica that a claim admits, or whose link has failed for under 2 s, keeps its low mark until the next vote.

**Fix:** It counts only above the marks of a majority. It knows a peer's from a reply to a Join, or from a vote above the highest commit, and forgets it when their link fails.

**Cost:** A replica that loses both peers during an outage of the key's nodes, and needs no peer proof, does not count that outage's skipped heights.

**Test:** `signer/session` `TestReplicaAfterPartitionCountsNoSkippedHeight`.
