# A halt height was reported as isolation

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** With every node running, `signer status` was critical and asked to check the peers.

**Cause:** A node at its halt height offers no votes, so no power counted as reachable.

**Fix:** Such a node reports a plain halt to its signer.

**Tests:** `TestRunbookStopsChainAtHaltHeight`.

**Cost and alternatives:** None.
