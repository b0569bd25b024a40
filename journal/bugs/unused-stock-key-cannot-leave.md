# After a restart, an unused CometBFT key could not leave (stock-10)

**Found by:** a model that wrote none of the code, with a generated key that had no node.

**Symptom:** `key migrate` moved no key, and `key export` refused it, although no log was lost.

**Cause:** A record counted as complete only with a lease since the replicas' start, and a key without a node gets none.

**Fix:** An empty record also counts if a majority of the logs is complete. A key that has signed still needs a lease, which shows that no recovery has taken it meanwhile.

**Test:** `signer/admin` `TestUnusedKeyMigratesAfterRestart`.
