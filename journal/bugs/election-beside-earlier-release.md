# An election vote beside a copy on 2c8fdea was a slashable double vote

Found by a model that wrote none of the code, testing the fix of [bug 34](034-two-copies-claim.md). Two copies of a stock key
had no lease, and one ran 2c8fdea. That one claimed height 12 for the block, while the other cast an election vote for nil.

**Cause.** The election chose between nil and the block by a new rule. It also voted at the odd height after such a claim,
where 2c8fdea already has a lease and signs either kind.

**Fix.** 2c8fdea claims only after ten commits without any precommit of the key, so a committed election vote excludes it.
Until there is one, `allowsKind` in `lease/election.go` permits only even heights, with the kind of 2c8fdea's claim. Every copy
may cast that first vote, which counts for none.

**Tests.** `signer/lease` `TestNoDoubleVoteBesideEarlierRelease` failed in all 40 seeds before, 14 for the first cause and 26 for
the second. `test/stock` `TestFirstNilElectionVoteMatchesEarlierRelease` runs the binary. In the original case, the nil
precommit was refused in three attempts of three. In a fourth both nodes asked for the block, which showed what is still open.

**Cost.** One more election vote. With a tenth of the precommits lost and a tenth nil, 300 simulated elections took a median
of 73 blocks, and at most 295.

**Failed.** A first vote only at the epoch's own heights made the last holder miss 15 or more blocks, instead of at most 11.

**No fix is possible** for the rest. That first vote and the claim of 2c8fdea can be one precommit with two timestamps, as between two
copies on 2c8fdea. CometBFT does not punish that. Some vote must be the first, and that release may sign at each height with a tag that
nobody else knows: a claim at an even one, and any vote at the odd one after a committed claim. Only the block that is being decided shows
whether there was one. Waiting longer only moves the race to a copy that starts later. `test/known/stock_copy_of_earlier_release.py` shows it.
