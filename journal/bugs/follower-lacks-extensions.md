# A follower that took over the keys lacked the last vote extensions

**Found by:** a model that wrote none of the code, testing external applications on real processes.

**Symptom:** The only node with keys was lost. A follower got a credential and restarted, and then made no block that an application which requires a quorum of extensions would accept.

**Cause:** A node without keys kept extensions only in memory, and its application cannot extend a block that it has committed.

**Fix:** That special case is deleted. Every node verifies and stores the extensions, as a full node of CometBFT does.

**Cost:** On a chain with extensions, a follower also waits up to 500 ms for a quorum of them before it executes a block, and syncs one more file.

**Test:** `follower_takes_over_with_extensions.py` in `test/known`.
