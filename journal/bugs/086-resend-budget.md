# A follower's transactions waited behind cheaper ones, or beside empty blocks

**Found by.** A model that wrote none of the code, testing an overloaded chain.

**Symptom.** Withdrawals that paid 10,000 times as much took 22 blocks. When the other load ended, 8 blocks were nearly empty beside a
backlog.

**Cause.** A node resends only its share of the recent blocks. That share ignores fees, and decays to 2 KiB while the node loses ties.

**Fix.** Transactions that pay more than the median of a full proposal are resent outside the share, up to half a block. While blocks
shrink, each node gets at least a validator's share, which doubles with each further small block, up to 16 times.

**Test.** `TestHigherFeesBypassTheShareOfAFullChain`, `TestBacklogFillsBlocksThatOthersLeaveEmpty`.

**Cost.** More traffic to a proposer when many nodes outbid a block at once. This was not measured on 200 validators.

**Rejected.** The cheapest fee of a block as the threshold. By reasoning, one cheap transaction would release the backlog of every node.

A larger share alone still left 4 empty blocks. Small resends had split one sender's nonces between alternate proposers, so each
had a gap. A resend now takes the sender's later transactions along (`TestResendLeavesNoNonceGap`).
That left 3. A proposer ignored the resend of a transaction that it still held from its last turn, and that copy expired one block
before the next. A resend now renews it (`TestResendRenewsTheCopyOfAProposer`).
