# A migration back after a recovery left a stock key without a signer

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A key was recovered from a restored admin home. `key migrate` back to the original home retired it at the source, and timed out,
because the target kept its stop.

**Cause:** The target still had the key as activated, so it got the history, but not the lease that ends a stop.

**Fix:** If both homes have the key as activated, and the target has stopped it, the first step deactivates and retires it there. It then
arrives like any returning key. For a stop that appears later, the command names `signer resume`.

**Test:** `test/stock` `TestReturnToFormerCluster/MigrationEndsStop`.

**Cost:** If that migration is abandoned, the target needs `signer resume --key`, and its logs then count as restored.
