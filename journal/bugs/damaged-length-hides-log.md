# One damaged bit lost a whole file of pending transactions

**Found by:** a model that wrote none of the code (K25).

**Symptom:** One bit of the first length in `data/stream`, and a crash of all nodes, lost 40 of 40 accepted transfers.

**Cause:** The reader could find the next frame only through that length.

**Fix:** It searches for the next frame with a valid checksum, and recovers the damaged one too if only its length was wrong. A client could put a valid frame into a transaction, which the search would
find after any interrupted write. So the checksums of a new file start from a random salt, which is in its name.

**Tests:** `TestDamageLosesOnlyItsOwnFrames`, `TestSegmentWithoutSaltOpens`.
