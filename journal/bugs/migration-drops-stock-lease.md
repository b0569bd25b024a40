# A migration dropped the lease beside a cut-off replica

**Found by:** a model that wrote none of the code.

**Symptom:** The source's witness was cut off from both peers, while `key migrate` reached all six replicas. The key arrived without its lease, and a chain that needed it halted until `signer resume`.

**Cause:** A lease moves only if every source replica gives it up as a member of one epoch. The command checked only that each replica answers, and passed on the lack of a lease silently.

**Fix:** While a key has a lease, the command waits for up to 15 s until all replicas name the same epoch and processes, and each hears a member. It checks that again just before the retirement, and otherwise refuses.

**Cost:** Such a key cannot migrate until the link is repaired. A replica that restarts between the check and the retirement still ends the lease.

A first version ignored a lease that no majority could use at that moment, and still dropped it when all links were cut.

**Tests:** `admin` `TestMigrationKeepsKeyWhoseLeaseCannotMove` and `TestLeaseCannotMoveWithoutLiveMajority`.
