# A CometBFT node that had lost its data stayed exempt from the key's lock

**Found by:** a model that wrote none of the code, testing the lock of stock keys.

**Symptom:** A key with 40% precommitted a block that only a partitioned validator committed. Its node was reset, synchronized from the
other side, and got a prevote for another block signed. The chain forked.

**Cause:** A node that has asked for a precommit applies the lock rule itself, so it is exempt from the signer's. The exemption belonged to
the attachment, which outlasts the node's process and data.

**Fix:** It belongs to one connection, whose random number is part of the node ID. A node that restarts with its consensus log repeats
the request in its replay, and so is exempt again. The relay of a precommit belongs to no connection, and neither does a request through a
replica on 2c8fdea. In a halt, status says that the lock replaces a node's prevotes, and what ends that.

**Tests:** `test/stock` `TestMockChain/RestartedNodeIsBoundByLock`, and `TestStockNodes/RestartInLock` on four versions. `signer/lease`
`TestExemptionFromLockNeedsRequestOnSameConnection`. `spec/stocklock.pml` forks with `EXEMPTION_OUTLASTS_CONNECTION`.
`StandbyDoesNotPrevoteAgainstLock` had required an exemption after a restart of the replica, during which the node may have been reset.

**Cost:** A running node whose connection ends is bound by the lock until its next precommit for a block, as after a migration. If it
asks for another prevote, it gets the locked one through its peer port.

**Regression:** A model that checked the fix halted a chain on v1.0.1, by restarting the replica of a locked node whose peer port it could not
reach. The substitute had closed the slot, so a restart of the node did not help. Such a node now gets a substitute only after a connection
to that port has succeeded (`ClosedPeerPortKeepsLockedSlotOpen`). A port that accepts the connection and then refuses the peer must still be opened.
[A later fix](restart-forgets-locked-node.md) covers a migration and a restart of all replicas.

**Rejected:** Revoking the attachment's exemption. The peers' messages would bring it back, and a replica that is down sees no connection end.
