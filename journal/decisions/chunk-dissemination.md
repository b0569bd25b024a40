# Blocks on links of 100 Mbit/s

## Problem

The first design ([block-dissemination.md](block-dissemination.md)) was tuned on links with no bandwidth limit and no TCP window. On
200 one-core machines in three continents, with 100 Mbit/s each and 0.1% loss, it lost to CometBFT. Each row is one run of about a minute.

| Engine | Offered tx/s | Blocks/s | Committed tx/s |
|---|---|---|---|
| Haltsafe, 16 relays | 500; 1,500; 3,000 | 0.71; 0.15; 0.05 | 496; 545; 343 |
| CometBFT v0.40.1, tuned, with an application that verifies nothing | 500; 1,500; 3,000 | 0.97; 0.90; 0.30 | 481; 1,433; 1,852 |

There were two causes. Each relay had to upload 23 MB for a full block, which takes 1.8 s, and a slow block makes the next one larger.
And TCP returns to a window of ten packets after every idle second, so over a 200 ms round trip a burst of 14 KB was answered in 203 ms,
but a shard of 75 KB in 403 ms, or 867 ms with 1% loss.

The roofline of a decision on that network is 165 to 300 ms, depending on the site: propagation, one copy of the block, and signing.

## Options

A prototype with sockets, coding and vote signatures, but no TLS, transactions, execution or disk, ran on the same machines with 600 KB blocks.

| Design | Decision p50; p99, ms | Busiest node, MB a block | Objection |
|---|---|---|---|
| A grid: proposer, a column's root, its owner in each regional row, that row. Five connections to each distant peer | 523; 637 | 2.7 | Every node must be told the members, their regions and its link's rate |
| The grid with one BBR connection | 587; 727 | 2.6 | A process cannot always select BBR |
| The grid over UDP | 658; 764 | 3.0 | 60% more CPU, and a second transport to secure |
| A full mesh, in which every node forwards an equal share | 519; 634 | 1.7 | 999 peers at 1,000 validators. Simulated, 0.32 blocks/s when the lightest 27% withhold |
| Shares by stake over UDP, as in RaptorCast | 1,033; 1,199 | 7.5 | The largest validators saturate |

We ran the prototype's simulator for 30 s with 260 nodes, to see which parts of the grid we could leave out.

| Variant | Blocks/s | Decision p50; p99, ms | Busiest node, MB |
|---|---|---|---|
| The grid | 1.00 | 426; 535 | 2.6 |
| One connection for each peer | 1.00 | 511; 688 | 2.7 |
| The same, with votes through rotating aggregators as we had them | 1.00 | 571; 749 | 3.2 |
| One connection, and the 27% with the most columns withhold | 0.88 | 1,161; 1,554 | 3.0 |
| A rotating subset of relays | 1.00 | 765; 869 | 11.3 |

## Design

We kept the relays, their ranking and the vote aggregators, and took the grid's shape for blocks only. Nothing in it needs agreement.

| Question | Answer | Rejected |
|---|---|---|
| Who is a chunk's root? | Whichever relay the proposer sends it to. There are up to 64 | A function of the validator set: it cannot avoid a dead, congested or withholding node |
| Who gets it from the root? | Whoever has subscribed to its column, one of 16. Relays subscribe to all | Rows that every node computes alike |
| What is a row? | A node's neighbors. It asks its nearest relay for nodes near that relay, and takes from each the column that its ID gives it | Configured regions; network coordinates |
| Standbys, followers, nodes behind NAT | Subscribers like any other. A node that cannot be dialed has no children | |
| Sentries | They pass every chunk to their validators, and choose the roots for them | |
| Validator-set changes, differing views | A column without a working neighbor comes from the roots, and what is still missing is pulled | |
| Chunk authentication | The proposer's node key signs the chunks' Merkle root. The restored block is checked against the unchanged block ID | The root in the block ID: it would make the coding a consensus rule again, with two codings to maintain |
| TCP's window | A chunk fits nine packets, and any half of the chunks restores the block, so the first window of each connection suffices | Five connections: 85 ms faster in the simulator, for five times the sockets and handshakes |
| The link's rate | Measured: a ping before and after each burst shows, by the receiver's clock, how much the uplink delayed it | A setting; an acknowledgement for each chunk, which doubles the messages |

## What the first runs changed

- **Votes.** One aggregator that sends a whole quorum to 63 relays uploads 2.7 MB at 1,000 validators, in three TCP windows. Aggregators
  now stream their share to all relays, and each relay forms its own quorum. Voters then need not agree on aggregators at all.
- **Statements fed the overload that asked for them.** At 260 nodes a slow block made every node poll every validator each second, which
  took 37% of all node CPU and held the chain at 0.03 blocks/s. A live chain now polls only the heaviest 75%, at a rate that falls with
  the number of statements.
- **The rate estimate fell to its floor on a busy machine**, where pings wait for the processor. Our first fix raised the tolerance by the
  observed noise, and the estimate ran to its ceiling instead. A noisy sample now moves it toward the default.
- **Ping timeouts of 4.5 s kept an overloaded network of 136 nodes from starting** for three minutes: it closed over 7,000 links and redid
  their handshakes. Timeouts now grow with the delay of recent pongs.
- **Four validators throttled to 10 Mbit/s halved the pace.** Their precommits came just within the proposer's one-second window, so
  every height waited, blocks doubled, and they fell further behind. A congested node now says so, and is not waited for.
- **Wake-ups, not bytes, limit one machine.** A node sends 177 messages a block instead of 43. On 32 cores, one 25 s run each of
  `jisoo.json` without faults took 94 ms of CPU per node and block against the first release's 62, and decided in 537 ms against 261
  at the median. The figure includes the signer's new proofs. Rarer pings, batches for children and a parts hash without a large buffer
  followed, and were not measured apart.
- **On one-core machines the next two proposers were the slowest nodes of nearly every height**, by 0.4 to 1.2 s, because every
  transaction converges on them. Sending transactions straight from every node made it worse: about 0.75 blocks/s against 0.96.

## Proposers

| Option | Verdict |
|---|---|
| Remember who failed | Not enough alone: 27% of the stake can be 180 validators, each with one turn in hundreds of blocks. Kept for the large ones |
| A propose timeout near the usual duration of a round | Chosen, for a height's first three timeouts. A nil prevote costs no key its place in a commit |
| Make up lost time | Chosen, up to four intervals instead of 40% of one |
| A skip instead of two nil votes | Only after a halt, because a wrong skip costs the key a block. With the shorter timeout, `bare-quorum-slow-links.json` went from 33 to 20 s |

`misbehavior/withhold.json` made 0.98 and 0.96 blocks/s in two runs.

## Measured on 260 one-core machines

One run of each table, with wide-area delay and loss. The worst key signed 100% of the blocks in both.

| Offered tx/s (9162455) | Blocks/s | Committed tx/s | Decision p50; p99 (ms) | Transaction p99 (s) |
|---|---|---|---|---|
| 1,500 | 1.00 | | 469; 636 | 1.64 |
| 3,000 | 1.00 | 3,016 | 635; 811 | 1.88 |
| 5,000 | 0.43 | 1,819 | | |
| 7,000 | 0.60 | 2,848 | | |
| 10,000 | 0.63 | 2,819 | | |

The busiest node sent 2.26 MB a block. CometBFT v0.40.1 (`cometbench`, profile `batched`, one run) on 200 of the same machines, without
standbys or remote signers, made 0.93 blocks/s at 1,500 tx/s (decision 983; 1,332 ms). At 3,000 it made 0.27 and committed 1,672 tx/s.

| 3,000 tx/s and 1% loss (84127db) | Blocks/s | Committed tx/s | Decision p50; p99 (ms) | Transaction p99 (s) |
|---|---|---|---|---|
| 20 s without a fault | 1.00 | 3,001 | 654; 855 | 3.3 |
| 25 s that include a 12 s partition of the data centers | 0.92 | 2,781 | 710; 1,152 | 16.6 |
| 50 s that include a 12 s power loss of one data center | 0.40 | 1,180 | 1,017; 2,307 | 45.6 |

## Targets missed or not measured

- The decision's p99 at 3,000 tx/s is above the target of 750 ms, and offered load beyond capacity lowers the committed rate.
- The window with the power loss fails the pace check. We did not profile that run. Clients resubmitted 292,268 times for 299,850
  transactions, and in earlier runs such a backlog overloaded the next proposers, so look there first.
- None of these runs is the full `jisoo-internet.json`. At half its size on a shared host, failovers and throttled primaries kept the
  pace, but four throttled outsiders gave 0.64 blocks/s (host 77% busy) and links of 30 Mbit/s gave 0.52 (85% busy).
- Not measured with chunks: 1,000 validators, other stake distributions and geographies, and 27% of the stake withholding at full size.

## Withholding, slow links and the second tuning

One run each, 162 nodes on a shared 32-core host at 3,000 tx/s, with the network of `jisoo-internet.json`. Each row includes those above it.

| 26.6% of the power withholds, as proposers too | Blocks/s |
|---|---|
| Only parents are judged | 0.38 |
| An upstream relay that sends no vote of a height is avoided for a minute. A round without any proposal lengthens the timeouts by a third of a step | 0.66 |
| The turn of a validator whose relays sent no chunk of three large blocks is voted past | 0.88, 0.85 |
| Roots are judged by missing chunks, so large blocks count more. Aggregators come from the usable relays | 0.92 |

The withholders are the largest validators, so they are relays, and we had guessed that chunks were the trouble. They were not: parity covered
them. The time went to nodes whose two upstream relays both withheld, and to timeouts that grew with each silent proposer. Voting past a proposer is
no rule of validity. It stops in round 8, and applies to nobody if the quorum needs one of them.

In the three runs before the last, about 20 honest keys were missing from the commit of height 41, every time. We first blamed the proposer of
round 4 for not waiting, and made it wait 300 ms; that changed nothing. The same height pointed to the hash that selects aggregators. A voter dropped
unusable aggregators only if three of the four remained, and its direct copies went to two proposers that then failed. Now it selects among usable relays, and
sends its precommit to each further proposer as rounds fail. The next run missed no key.

Other changes of that tuning, none measured alone:

- A node takes 11 columns, a relay 12, and three more after a block that needed repair. A fixed 13 cost every block for the sake of a few.
- A relay of a light validator takes its columns from neighbors, like any node. With equal stakes that removes most of the roots' upload.
- The second upstream relay is at another distance than the first. Both used to be in the same data center, and failed together.
- The uplink estimate no longer rises on a short burst. On 100 Mbit/s machines it ranged from 3.6 to 60 MB/s, and now mostly reads 11.5.

Links of 30 Mbit/s then gave 1.00 blocks/s at that size, where half the size had given 0.52, and four throttled outsiders 1.00 (0.64).

On 130 one-core machines with 100 validators, three builds in order:

| | First | Second | Third |
|---|---|---|---|
| 3,000 tx/s: decision p99, ms, at 1.00 blocks/s | 843 | 676 | 743 |
| 5,000 offered: blocks/s | 0.72 | 0.72 | 0.83 |
| 10,000 offered: committed tx/s | 2,820 | 2,442 | 3,480 |

The limit is the next proposer's single core. It receives and verifies two blocks' transactions in one interval, the parent's and
its own, while the machine's network tunnel takes about 55% of that core.

## A standby that missed a block

In one overloaded run at full size, a key missed a block two seconds after all primaries were killed. Its standby was a relay. Half of a block's roots had
died, so the block trickled in, and the standby took that for a slow link. Being congested, it repaired at half the speed, fell two heights behind, and caught up
from stored blocks. Catch-up then skipped the precommit that the next proposer could still have used. A relay now counts as congested at once only while chunks
keep arriving and it has requested none, and a node precommits the last block of a catch-up.
