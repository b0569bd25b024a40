# A standby prevoted against its primary's precommit

Found by a model that wrote none of the code, checking the promises. The key precommitted X for one node, and prevoted Y for
another in the next round.

**Cause.** Privval carries no polka, so stock keys had no lock rule.

**Fix.** The key prevotes its locked block, unless the node has itself asked to precommit a block in the lock's round or later,
or an attached node shows a later polka for another block (`lease/lock.go`). Peers tell a restarted replica which nodes have
asked. After a cold start or a migration only the polka counts.

**Tests.** `signer/lease` `TestOnlyLockedNodePrevotesAgainstTheLock`, `TestNodeLockSurvivesRestartsOfEachReplica`. `test/stock`
`TestMockChain`: `StandbyDoesNotPrevoteAgainstLock`, `LaterPolkaEndsLockAfterMigration`.

**Cost.** A node gets a prevote that it has not asked for only through its peer port, after 2 s. A chain that needs the key
waits until the locked block is proposed again. [A later fix](wiped-stock-node-ignores-lock.md) ties the exemption to one connection.

| Option | Result |
|---|---|
| Refuse the prevote | The round could never end on a chain that needs the vote |
| Prevote nil instead | The first fix, and unsafe. Up to v0.38 a polka for nil unlocks the primary, which may then prevote another block |
| Keep the nodes' locks only in one replica's memory | The first fix. After a restart the key could never follow a later polka |
| Store the locking node with the lock | Rejected: after a migration, the same replica name and loopback address are another node |

An export could [strand such a prevote](export-strands-locked-prevote.md).
