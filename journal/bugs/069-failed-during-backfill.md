# A committed transfer was `failed` during a backfill

**Found by.** A model that wrote none of the code, testing restarts under polling clients.

**Symptom.** A node that was fetching skipped blocks answered `failed`, "another transaction used its nonce", and then `committed`. The
guide then pays twice.

**Cause.** A lookup copied the list of segments first and read the damage last. A repair in between was in neither.

**Fix.** A lookup reports the heights of every repair that it did not search as damage. It returns the highest damage, so that the RPC knows
from where its search is complete.

**Test.** `TestSearchThatOverlapsRepairIsIncomplete` repairs from within the lookup's first file operation.

**Cost.** A lookup that overlaps a repair fails once.

**Rejected.** Reading the damage before and after the search. It misses damage that the search itself finds, if that is repaired before the
search ends.
