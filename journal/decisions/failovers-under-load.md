# Failovers under load

## Problem

On the mesh, `jisoo.json` as 260 real processes [collapsed](mesh-real-processes.md) at a site's return, and did not recover: 0.57 to 0.67 blocks/s, and over 300,000
resubmissions. In virtual time, the return of `peak.json` cut the lanes to 40% of the load.

## Method

A temporary build logged, for each second and summed over all nodes, the bytes and packets of each message kind, the lanes' rate limit, the uplink estimate, timeouts
and refusals. Other programs shared the host, so each figure is one run, and only differences within a run are exact.

## Why it stayed collapsed

65 real nodes on six shared cores, with a power loss that ended at 22 s:

| From, s | 18 | 30 | 36 | 51 | 57 |
|---|---|---|---|---|---|
| Mean wake delay, ms | 4.7 | 9.5 | 13 | 12 | 10 |
| Nodes with an uplink estimate below 3 MB/s, of an unlimited link | 0% | 6% | 24% | 54% | 90% |
| Nodes with a "full downlink" | 0% | 7% | 16% | 27% | 26% |
| The lanes' rate limit, MB/s, at a load of 0.63 | 2.62 | 2.69 | 1.71 | 1.07 | 0.28 |

1. **A shortage of CPU time looked like full links.** Late packets set the uplink estimate to 95% of what the node was sending. The node then reported a load of 1, paced its
   own packets, and evicted its children. The estimate rises by only 1% in a tick. Late statuses marked downlinks as full, which cuts the lanes to 256 KiB/s after one slow height.
2. **Acceptance waited for the seal.** A near owner sent no acknowledgement, and the acknowledgement of a distant one proved another site in only 55% of the cases.
   Acceptance is in order, so each such entry delayed its successors too. The mean was 0.5 s before any fault, which left little of the clients' 3 s.
3. **Resubmitted transfers crossed the lanes again,** up to two thirds more than the offered load.
4. **Returning nodes kept every node signing and verifying statements:** 4 to 5 of the host's 32 cores, for 5 s.

## Changes

The changes were made in quick succession on a shared host, so few were measured alone on a whole network. The last column says which.

| Change | Gain | Evidence |
|---|---|---|
| The event loop's recent maximum lateness is added to the thresholds for a full uplink and downlink | No node of 260 lowered its estimate below 3 MB/s or saw a full downlink at a return, at a lateness of 150 ms | Counters that only this change affects |
| Every submission is acknowledged | Mean acceptance 0.51 to 0.45 s, at 4 more packets a second | Alone, 65 real nodes |
| A batch's path tells whether an acknowledgement will suffice, and origins prefer such lanes | Sufficient acknowledgements 55% to 99%. Mean acceptance 0.2 s | 260 real nodes, with the row above |
| A reply is due 200 ms after the round trip, and a hop without a route refuses | The p99 of acceptance in a power loss is 0.39 s. It was 2.3 s at 65 nodes | With the two rows above |
| A repeated transaction that another site holds is only written to the disk | Resubmissions added up to 2,000 tx/s to the lanes, and now under 200 | Unit test; two runs with fewer timeouts too |
| No wave of statements during a catch-up | Statements at a return: 25 to 11 CPU seconds of the host in 10 s | Two profiles, with other changes to statements |
| Blocks are served only with spare time | In the 4 s after a return at 10,000 tx/s, the lanes' limit was 2.0 MB/s, from 1.3. No block was late, from 3 | 260 small machines, with the rows above |
| A node that starts behind follows no lane | About 6 MB less for each returning node at 10,000 tx/s | Bytes of batches at a return |
| It owns no lane for 20 s | Not measured | Unit test |
| Trials are rationed | Duplicates 3.3% to 1% of the batches' bytes, and 4 to under 1 subscription per node and second | Counters |
| The limit holds between 85% and 93% of load, without the time for catch-up | It stayed above 2.6 MB/s in a return, from 1.7. The chain then lost three blocks, with rationed trials | 260 small machines |
| An origin's own load starts no quota | 10% of the origins had one at 65% of the limit, and now under 1% | 260 small machines |
| A saturated node repairs nothing | A sixth of the duplicates or less | Unit test |

Lagging nodes that took both lanes and blocks now assemble the blocks from their batches (`b445ae2b`).

## Wrong guesses and failures

- **Rationing all trials cost the pace at 10,000 tx/s.** Trials are how a slow machine loses its children. After a step in the load, one stayed at 100% for several seconds, fell two blocks behind,
  and failed its own round. Trials that leave a busy parent are now exempt.
- **Acknowledging every submission gained little by itself,** because 45% of the acknowledgements proved nothing. The cost of a lane had assumed that they would.
- **Lengthening the timeout after each missing reply,** as TCP does, took 12 s to pass 13 censoring owners. The origin now times a late reply instead.
- **A short penalty for a missing reply** sent origins back to those owners forever. The penalty is long, and a late acknowledgement ends it.
- **Always avoiding lanes that need an echo** overfilled the others in an overload: the slowest acceptance exceeded 1.4 s in 5 of 16 seeds, against 1 with even filling near the limit.
- **The mean wake delay is no measure of starvation.** With a quarter of the needed CPU time it read 10 ms, since the loop was rarely idle at a deadline. In another starved run, the maximum lateness read 800 ms.
- **Handshakes looked like a fifth of a return's cost.** The profile counts a connection's whole reader under its dial. They are about 1% of the host.
- **One run collapsed on the disk.** From 10 s on, every sync of the shared disk took 1 to 2 s, and the run then filled it: `jisoo.json` writes over 31 GB.
  The cause is unknown. The later runs kept their files in memory.

## Roofline of a return at 10,000 tx/s

In percent of one small core, with 2.1 MB in a block. Receiving a block costs 15, executing it with certified results about 12, and sending it 16.
The median node uses 72 to 77 without faults, and the slowest 90. So 200 nodes can spare about 0.7 MB/s each below 85%, which is 1.1 blocks a second for each of 60 returning nodes,
and those supply as much to each other. A gap of 14 blocks therefore takes at least 12 s to close, and leaves no time for anything else: reconnections and statements add about 7.
At 7,500 tx/s the median node uses about 60, and can spare more than twice as much for smaller blocks.

## A host without spare time

With 45 virtual nodes on three shared cores (the patch of [the earlier entry](mesh-real-processes.md)), the chain holds 1.00 blocks/s until a site returns, and then stays slow.
Signatures, execution and storage of transactions are over half of the CPU time, and do not fall with the block rate. So a backlog drains only with what the host has to spare,
and resubmissions take that: the lanes carried up to 4,400 tx/s of 3,000 offered. Neither of these changes helped, so neither was kept. One run each, 60 s:

| | Blocks/s | Tx/s | p99 of a transfer, s | Resubmitted |
|---|---|---|---|---|
| `ffefbe59` | 0.63 | 2,398 | 25 | 131,448 |
| Timeouts of rounds grow by 12 times the event loop's lateness beyond 40 ms | 0.68 | 2,358 | 19 | 132,737 |
| So do the thresholds for lag and full links; two seeds | 0.53, 0.58 | 2,540, 2,440 | 13, 22 | 256,165, 182,509 |

The last row sheds no load, so blocks grew to over 11,000 transfers. The chain of 260 real processes stayed slow in the same way on a slower machine, where 0.3.0 missed its pace too.

## Results

One run each. The real run kept its files in memory.

| Run | Commit | Blocks/s | Worst key, % | p99 of a transfer; of acceptance, s | Refused; unanswered; resubmitted |
|---|---|---|---|---|---|
| `jisoo.json`, first 95 s, 260 real processes | `ad877e4f` | 1.00 | 100 | 2.4; 0.62. Without faults 2.0; 0.52 | 26; 679; 1,959 |
| `peak.json` at 7,500 tx/s, small machines, 38 to 100 s | `ffefbe59` | 1.00 | 100 | 2.4; 0.69. Before the faults 2.0; 0.41 | 7; 456; 3,010 |
| `peak.json`, likewise | `ffefbe59` | **0.94** | 100 | 3.5; 0.97. Before the faults 2.3; 0.51, at 1.00 blocks/s | 337; 451; 5,680 |
| The kill, cuts and throttles of `jisoo-internet.json`, 65 small machines, 150 s | `b445ae2b` | 1.00 | 100 | 1.8; 0.40 | 775; 87; 768 |
| 65 small machines at 1% loss, with nine groups restarting in turn, and a power loss | `d0b068a5` | 1.00 | 100 | 2.8; 0.82 | 1,218; 549; 5,652 |

The last two rows include early forms of the changes to the limit. At 10,000 tx/s the chain loses four blocks in the 23 s after the return, with no failed round among its slowest heights.
No node had over 38 peers at once. `jisoo-internet.json` was not run at its full size.
