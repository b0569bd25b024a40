# One restored key holder signed above the stop height (stock-8)

**Found by:** a model that wrote none of the code, with a snapshot from before `signer stop-height` and a slow disk.

**Cause:** Only the replica that got the request checked the stop height, and a peer proof does not wait for the registry.

**Fix:** A replica accepts no forwarded vote above its stop height. The check of requests also covers one whose vote is already logged.

**Wrong first version:** The peers refused the vote. That closed the slot for good, so a chain that needed the key stayed halted after the lift. The same would follow any lift
that reached the key holder first. They now stay silent, and accept the vote when it is forwarded again.

**Test:** `signer/replication` `TestPeersEnforceStopHeightThatKeyHolderLacks`.
