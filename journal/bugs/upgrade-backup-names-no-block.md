# The backups after a rolling upgrade named no block

**Found by:** a model that wrote none of the code, following the upgrade from 0.4.0 with one CometBFT node.

**Symptom:** The guide ends with new backups, because only they name a block. For ten minutes no home had one, unless the last replica to upgrade had an RPC.

**Cause:** A replica drops the hash of a root while a peer runs 0.4.0, and then waited for the regular renewal.

**Fix:** A root without a hash is renewed at the next block once every peer is connected and upgraded. An absent peer does not count: it may return on 0.4.0, which refuses the field.

**Test:** `chainwatch` `TestRootGetsBlockHashRightAfterUpgrade`.
