# A damaged link was neither reported nor repaired

**Found by:** a model that wrote none of the code, testing nodes.

**Symptom:** A new node behind a sentry with one flipped bit in a link stayed at height 0, and the sentry's status was
clean.

**Cause:** Nothing read old links, and nothing could replace one. A link left by a failed restore also suppressed all
lower ones.

**Fix:** The store records a damaged link and passes over it. `repairLinks` reads all links after a start and then
daily, and fetches what is missing between two of them. It stores only links that lead to its own next one. `saveLinks`
compares with the last link below the block.

**Test:** `TestReportAndRepairDamagedLink`, `TestSaveLinksBelowThatOfFailedRestore`.
