# A peer's request for the hashes of height 0 could crash a node

**Found by.** A model that wrote none of the code, reading the mempool. It was reproduced only in a unit test.

**Cause.** Heights below 1 are never a gap, so they counted as recorded. While the database of an external application's hashes was not open, reading them dereferenced nil.

**Fix.** Such a height is an error, and the peer gets an empty reply.

**Test.** `TestRecordBelowFirstHeightIsRefusedWithoutDatabase`.
