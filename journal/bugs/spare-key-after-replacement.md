# A spare key made the status critical after `signer replace`

**Found by:** a model that wrote none of the code, testing the operator's tools.

**Symptom:** `signer status --wait` timed out because of a generated key without a node.

**Cause:** The key counted as unused only if every record was intact, and the successor has none.

**Fix:** For the status, one intact record suffices, or a registry that has never given the key a node. `key remove` keeps the stricter rule.

**Test:** `TestSpareKeyIsNoProblemAfterReplacement`.

After `signer recover` or a loss of logs, an unstaked key with a node was critical too, since a staked key whose node is far behind
looks the same. It is now a notice if that node is within five heights of another key that the cluster signs for on that chain
(`TestKeyThatAwaitsItsStakeIsNotCritical`, `TestRestoredKeyAwaitsStakeOnlyWithCurrentNode`). Without such a key, it stays critical.
