# A node with a key stored each repair once per peer

**Found by:** a model that wrote none of the code, testing repairs.

**Symptom:** A backfill wrote five or six copies, filled the disk, and advanced by one batch every 2 s.

**Cause:** The rate limit slept on the context of a finished `errgroup`, so each success was returned as a cancellation.

**Fix:** It sleeps on the caller's context.

**Test:** `TestNodeWithKeyStoresEachRepairOnce`.

**Cost:** The limit of 1 MiB/s now applies, except while the application waits for blocks.
