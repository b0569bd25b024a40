# The old cluster took the node's connection after a recovery

Found by a model that wrote none of the code, testing stock CometBFT keys. The old machines returned, and either signed or
refused every vote.

**Cause.** A node has one signer's connection, a stopped key kept it, and nothing told the old cluster of the recovery.

**Fix.** A stopped or retired key closes its connection every 15 s. A recovery marks the key as gone in the lost admin home,
so the next command with that home retires it on the old replicas.

**Tests.** `test/stock` `TestMockChain`: `StoppedKeyYieldsTheConnection`, `RecoveryRetiresTheLostCluster`.

**Cost.** A node whose only signer is stopped waits some seconds for each new connection.

**Still open.** Old replicas that get the connection before any commit or command tells them can claim, and then stop the
new cluster. They sign nothing twice. Their disks and inputs equal those of a cluster that has only restarted.

A model that checked the fix found that the mark in the lost home blocked a second recovery. Naming the key now allows one.
