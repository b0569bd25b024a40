# B98: a restored node answers below a height that it has answered

**Found by.** A model that wrote none of the code, testing the node.

**How it showed.** A follower restarted from a backup within 2 s of a commit, beside a standby that had lost its peers. It answered height 10, and then 9.

**Cause.** The standby's bound came from a read of up to 2 s before, and ignored the precommit that the signer had pushed since.

**Fix.** The bound covers pushed precommits. A receiver takes a bound at the sender's own height only from 4 s after its start, when the read behind it must
have begun after that start. Reading the signer for each challenge was rejected: it would delay the statements that the commit gate needs, most of all in an overload.

**Tests.** `TestOwnBoundCoversPrecommitOfOtherNode`, `TestRestartInHaltNeedsQuorumOfBoundsReadAfterIt`.

**Cost.** A node that starts in a halt answers no latest-state query for 4 s. On a live chain it still accepts the bound of the next height at once. That
would be outdated only if nodes of over two thirds of the power had all lost their peers and signers within the last 4 s, while their keys signed on.
