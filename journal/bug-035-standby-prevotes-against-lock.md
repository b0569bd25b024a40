# A standby prevoted against its primary's precommit

Found by a model that wrote none of the code, checking the promises. The key precommitted X for one node, and prevoted Y for
another in the next round.

**Cause.** Privval carries no polka, so stock keys had no lock rule.

**Fix.** Only a node that has itself asked to precommit a block, in the lock's round or later, may prevote another. For any
other the key signs nil, which reaches the node through its peer port.

**Tests.** `signer/lease` `TestOnlyLockedNodePrevotesAgainstTheLock`. `test/stock` `TestMockChain`:
`StandbyDoesNotPrevoteAgainstLock`.

**Cost.** A chain that needs the key may wait for the node that has the lock; after a replica's restart, for that node's
restart too. A node whose log is wiped within the height is still trusted, as with a key file.

**Rejected.** A refusal: the round could never end on a chain that needs the vote.
