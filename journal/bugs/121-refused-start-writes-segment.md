# A refused start wrote a segment

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** Under systemd, a node that refused its checkpoint added a segment every second.

**Cause:** Opening the store always began a segment, before the application was opened.

**Fix:** `store.Load` only locks and reads, and `ResumeLog` follows the application and the genesis file. It reuses a
segment that has only its first record, which bounds the other failing starts. Opening the application first would have
read its files without the lock.

**Test:** `TestRefusedAndIdleStartsAddNoSegment`.
The original reproduction's version 3 now counts as damage, so a copy with a valid later version was run too.
