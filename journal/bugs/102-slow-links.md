# B102: needed validators on slow links take over 30 s

**Found by.** A model that read the journal for known limits.

**How it showed.** `congested-bare-quorum.json` failed with gaps of 32 s and more.

**Cause.** Chunks took 300 to 400 of a slow node's 490 kB/s for 25 s after it had fallen behind. Logging each chunk showed two kinds. 200 to 380 per node answered
repair requests, for blocks that catch-up was fetching or had even applied, since gossip stays at its height while catch-up passes. About 350 were of heights that the
node discards: it unsubscribed only once both upstream relays were three heights ahead, and their reports queue behind those very chunks.

**Fix.** A node requests no chunks of a height that it has applied. Once peers with over a third of the power are two heights ahead, it requests none at all, and
unsubscribes. The first rule alone left gaps of 32 and 34 s. Stopping repair on the word of the upstream relays was rejected: two peers without stake could then
keep every block from a node.

That passed three runs of five. A trace of every chunk, batch and catch-up request at the slow nodes then showed four more causes. A slow node must fetch about 9 MB of
blocks, and each cause took 2 to 6 MB, or its time, from a link of 490 kB/s.

| Cause | Fix | Longest gap after the power loss, with the fixes so far |
|---|---|---|
| Roots kept sending chunks of heights that the node discards, until it learned of its lag | After a late block, a subscription names the last tracked height. Such a node also asks all relays for their heights, and requests no chunks between two steps of a catch-up | 8 to 32 s; 3 of 21 runs failed |
| Requests for chunks were repeated to ever more peers, while the first copies waited in their queues | One request in 4 s while chunks arrive without a pause | 12 to 32 s; 1 of 12 failed |
| A node that fell behind without two late blocks reported no congestion, so peers queued 4 MB of transactions for its turn as a proposer | A backlog of chunks while peers are ahead is congestion. Queued transactions expire after 4 s | |
| Catch-up sent every request to a near peer that had lost power, and was not disconnected yet | The age of an unanswered request counts as latency | 11 to 24 s; none of 12 failed |

The final code passed six runs of six, with longest gaps of 11 to 20 s. Learning the lag from the heights of discarded chunks gave no gain, since they had been queued by then.

**Tests.** `TestRequestNoChunksOfBlockThatCatchUpFetches`, the five of `gossip/flowcontrol_test.go`, `TestExpireLargeMessageWhollyOrNotAtAll`,
`TestAskOtherPeerWhileNearestLeavesRequestUnanswered`.

**Cost.** A node that is two heights behind depends on catch-up alone. For six blocks after a late one, a node sends one small message per height to each of its sources.
A peer that sends chunks without a pause can delay a repair by 4 s. Expired transactions wait for their origin to resend them. The peer protocol gains one optional field.
