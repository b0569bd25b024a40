# Status and `signer replace` ignored which replica had the node

Found by a model that wrote none of the code, testing stock CometBFT keys. Status promised to survive any loss, and the loss
of one replica missed every block.

**Cause.** Both counted replicas, not attachments. A migration to replicas of other names put every node on the first.

**Fix.** A replica is spare only if another can serve a node, and `signer replace` refuses the only one. A migration gives
each key holder its own successor.

**Tests.** `test/stock` `TestMockChain`: `ReplicaWithTheOnlyNodeIsNeeded`. `admin`
`TestMigrationKeepsNodesOnSeparateReplicas`.
