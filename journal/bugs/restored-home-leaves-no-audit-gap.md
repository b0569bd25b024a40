# A restore from a copy of a stopped home left no gap (operator-1)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** 16 committed precommits were in no line of the export, which counted 0 gaps.

**Cause:** Evidence of a restore tagged the first segment only in an empty directory. The copy's last segment had its end marker, and the next took the next number.

**Fix:** Any evidence of a restore tags the first segment.

**Test:** `TestRestoredCopyOfStoppedHomeLeavesGap`.

**Cost:** A home that was only moved gets a `lost_home` gap too, which lacks nothing.
