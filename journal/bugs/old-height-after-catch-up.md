# After a catch-up, a node showed an old height as the latest

**Found by.** A model that wrote none of the code, reading a record of clients' requests under random faults.

**Symptom.** For up to 250 ms and a sync, `status` had `catching_up` false at height 7 while the chain was at 18. `/readyz` and every
method that defaults to the latest height agreed with it. No release had this.

**Cause.** Showing only durable heights delays the blocks of a catch-up until the next sync, but the end of the catch-up was shown at once.

**Fix.** The RPC server counts the node as catching up until those blocks are published. Methods now also check that before they read
the height or search, and not afterwards.

**Test.** `TestCatchUpEndsOnlyOnceItsBlocksAreShown`.

**Cost.** A node refuses for up to 250 ms and a sync longer.
