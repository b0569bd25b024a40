# B98: a restored node answers below a height that it has answered

**Found by.** A model that wrote none of the code, testing the node.

**How it showed.** A follower restarted from a backup within 2 s of a commit, beside a standby that had lost its peers. It answered height 10, and then 9.

**Cause.** The standby's bound came from a read of up to 2 s before, and ignored the precommit that the signer had pushed since.

**Fix.** The bound covers pushed precommits. A receiver takes a bound only from 4 s after its start, when the read behind it must have begun after that start.
The first fix waited only for bounds at the sender's own height, which left the same fault to nodes of over two thirds that had lost their peers and signers in those
4 s. A validator's node has a shorter proof: a block that records a precommit which its signer had not issued at the start is from after the start.
Reading the signer for each challenge was rejected: it would delay the statements that the commit gate needs, most of all in an overload.

**Tests.** `TestOwnBoundCoversPrecommitOfOtherNode`, `TestRestartInHaltNeedsQuorumOfBoundsReadAfterIt`, `TestBoundsThatMayPredateStartConfirmNothing`,
`TestOnlyOwnPrecommitFromAfterStartConfirmsNode`.

**Cost.** After a start, a node refuses latest-state queries and transactions for 4 to 6 s, or for two to three blocks if its key signs them.
