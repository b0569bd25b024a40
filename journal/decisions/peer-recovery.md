# Peers that find each other again

Five stalls had one cause: the code treated "has not answered for a while" as "does not exist".

| Stall | Cause | Options | Chosen |
|---|---|---|---|
| A partition of 11 minutes never healed | Addresses expired after 10 minutes, and a node with enough relays dialed no seed | A longer expiry only moves the limit | No expiry. The book is bounded by rank, and an address that has failed for 10 minutes is dialed every 10 s |
| A node restarted without its seed | The book was in memory | More seeds are the operator's burden, and do not help a node behind NAT | The best 256 records are stored |
| A small validator that was everyone's seed restarted | Nobody needed it as a relay, and it knew nobody | The stored book suffices unless its disk is new | Every node also dials one seed every 10 s |
| One name server was down, or a name's first address | The 2 s dial timeout included a 5 s lookup | A 30 s timeout would leave a healed link in TCP's back-off | The lookup has its own timeout, the last addresses are tried meanwhile, and addresses race 250 ms apart |
| Nodes shared a node key | Each new connection replaced the other node's, as after a restart | Keying connections by process would let one key take any number of slots | A replaced process that returns proves the conflict. It is refused, and both nodes log the cause |

Keeping addresses for good showed another flaw: a validator's two retired node keys could hold both of its ranks. A node whose last
dial failed now yields its rank to the validator's other nodes.

## Slow links at a bare quorum

With round trips of 600 to 1,200 ms and one node bridging a cut, repair took a round trip to learn of a proposal, and then asked random
peers for its block. Rounds timed out first. An overdue height now floods its proposal, and each node announces when it holds the block.
A node with at most 16 peers floods new votes too. Doing that at 1,000 validators would send every vote over every link, so larger
networks keep the inventories.

Flooding alone left `bare-quorum-slow-links.json` at 40 s. The log showed why: the first block after the halt held the whole backlog, 700 KB, which
takes six round trips for each hop. Blocks now start at 8 KiB after a halt, which gave 22 to 29 s on three seeds.

## Block time

A node used to prevote a block from the future if more than a third had. Two of four clocks that were 400 days fast for 6 s then
moved block time ahead for good. That rule was there for a slow clock that the quorum needs ([consensus.md](consensus.md)), and such a
node cannot tell that case from one in which it alone is right. So one of the two must give, and a time that lags is corrected by the
next block, while one that leads never is. Only a polka now overrules a node's clock. After two refused rounds, proposers use the
earliest valid time, which every clock accepts.
