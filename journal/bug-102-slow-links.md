# B102: needed validators on slow links take over 30 s

**Found by.** A model that read the journal for known limits.

**How it showed.** `congested-bare-quorum.json` failed with gaps of 32 s and more.

**Cause.** Chunks took 300 to 400 of a slow node's 490 kB/s for 25 s after it had fallen behind. Logging each chunk showed two kinds. 200 to 380 per node answered
repair requests, for blocks that catch-up was fetching or had even applied, since gossip stays at its height while catch-up passes. About 350 were of heights that the
node discards: it unsubscribed only once both upstream relays were three heights ahead, and their reports queue behind those very chunks.

**Fix.** A node requests no chunks of a height that it has applied. Once peers with over a third of the power are two heights ahead, it requests none at all, and
unsubscribes. The first rule alone left gaps of 32 and 34 s. Stopping repair on the word of the upstream relays was rejected: two peers without stake could then
keep every block from a node.

**Tests.** `TestRequestNoChunksOfBlockThatCatchUpFetches`.

**Cost.** A node that is two heights behind depends on catch-up alone.

**Still open.** On four cores that other tests shared, the unchanged scenario passed three runs of five. The longest gaps were 19.2, 30.1, 32.5, 23.8
and 15.6 s. Chunks still arrive for up to 25 s after a node falls behind, probably from the senders' socket buffers, and catch-up leaves the link partly idle for
seconds after peers fail. Learning the lag from the heights of discarded chunks gave no gain (32.0, 28.3, 32.2, 26.4, 32.5 and 32.8 s), and was dropped.
Not tried: a limit on the chunks that a sender has in flight to one subscriber.
