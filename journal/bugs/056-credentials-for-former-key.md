# `--credentials` gave nodes their former key

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** After a key rotation and a recovery, nothing signed and the nodes no longer started.

**Cause:** A node with credentials for two keys had its file written twice, in the order of the keys' names.

**Fix:** The registry records the order of issue, and only a node's latest credential counts. If the order is unknown, the command refuses
before it writes a file.

**Tests:** `TestNodeIsListedOnlyForItsLatestKey`.

**Cost and alternatives:** A new field in version 3 of the registry. Always refusing was rejected, because a recovery should not wait for a
revocation.
