# Statements and routed messages without relays

## Problem

With 1,000 validators, each relay carried 5.1 MB of statements per block, and a slow height made the next one slower. The mesh has no relays,
and a node has at most about 40 peers. Yet in a halt every node needs a statement of every validator, signed after a nonce of its own and under 2.5 s old.

The budget is a live chain. At 1,000 validators a node there verifies about 1,670 votes a second, and receives three copies of each: 320 kB/s.
One statement per validator's node and second costs 1,000 verifications, and about 340 kB/s. So one signature must serve all askers, and the proof
that it does must cost almost nothing.

## Options for freshness

Only the last was built. The figures of the others are calculated, for 1,060 nodes that all ask.

| Option | Why not |
|---|---|
| Nonces as lane entries | Needs a lane, and a statement every 2 s breaks the commit gate's bounds |
| Flood each nonce, and sign the set | A limit per node needs a signature per nonce, which doubles the verifications. Nodes without stake are free to create |
| Combine nonces up a spanning tree | A faulty inner node drops its whole subtree, and the tree needs an election and repairs |
| Each node signs its own beacon, and each statement carries its path | Needs no starter, but 740 bytes per statement: 2.2 MB/s |
| **Beacons in statuses, and one of them flooded with a path per link** | Chosen. A node pays one path per peer and wave, about 20 kB/s, and a peer can only ever contribute one hash |

A starter cannot leave nodes out: a root that depends on one correct node's beacon depends on those of its correct peers too. It can send old waves, or
a different one to each peer. Statements therefore sign up to four waves, budgets for waves follow stake, and now and then a node starts one out of turn.
`TestSplitWavesDoNotStopStatements` fails without that last rule.

## What each change gained

`BenchmarkHalt` simulates 200 nodes on three continents, and reports the age of the oldest statement at 20 of them. One run each.

| Change | Age on arrival; before the next, s | Sent kB/s; writes/s |
|---|---|---|
| Demand makes statuses more frequent | 1.12; 2.32 | 91; 126 |
| Beacons travel alone instead | 1.39; 2.39 | 83; 141 |
| On that: waves wait 75 ms at most for a packet, not 150 | 1.28; 2.38 | 94; 161 |
| On that: they wait up to 300 ms | 1.70; 2.60 | 90; 137 |
| On that: three beacons per 50 ms, not two | 1.17; 2.13 | 89; 166 |
| On that: **own statements leave at once to all peers**, not within 150 ms | **0.87; 1.97** | **76; 143** |

The benchmark's statuses are small. In a whole node they have about 800 bytes, and were half of a halt's traffic apart from lanes: a status that is
half due joins any write, so asking for it earlier made every write carry one.

## Routes

| Option | Verdict |
|---|---|
| Flood everything | Not built. At genesis 1,000 answers and 2,000 requests per period would cost three times a live chain |
| Only the reverse path of a flood | Not built alone. Claims and the monitor need routes on a live chain, where validators flood nothing |
| Bitmaps of the validators within k hops | Not built. They lead to the nearest node of a validator, and a veto must reach all |
| **A distance-vector table by node, plus reverse paths, and a flood for vetoes** | Chosen. The table is free while nothing changes: at 260 nodes it sent 115 kB per node at genesis, and under 10 kB/s while 130 dead nodes counted to infinity |

The models in `spec/` and the simulator assume only that a challenge and its veto arrive within two rounds. They have no routes, and did not change.

## Whole runs

Virtual time at small-machine costs. The scenarios were shortened to outages of 9 or 10 s.

| Run | First commit after the return; fourth, s | Median core: live; halted, % |
|---|---|---|
| `seventy-return-internet.json`, 70 restored validators; two runs | 2.9 and 2.8; 6.6 and 5.1 | 25; 23 to 24 |
| The same with the whole operator restored silently; three runs, the last at `2eb6c1c7` | **6.4**, 3.5 and 4.5; 9.5, 7.0 and 7.6 | 25; 14 to 27 |
| `thousand-internet.json` at 300 tx/s, 350 validators return; one run at `8200ae64` | 7.2; not within the 10 s that remained | 19; 18 to 19 |

A halt does not raise CPU time, but **it still raises bytes**: at 1,060 nodes the median one received 3.6 Mbit/s, against 2.4 in the 5 s that ended with the power loss. A count by protocol at 260 nodes
gave statements about as many bytes as votes have on a live chain. Most of the rest were lanes, which kept carrying resubmitted transactions. During the halt proof at 1,060 nodes,
the median core was at 58% and the busiest at 100%, 58 points of it for packets. That node is probably the collector. A longer delay for directed messages, now 5 ms, was not tried.

## Wrong guesses

- **A node that sees a live chain can limit challenges.** `spec/veto.pml` says otherwise: the original's node may be applying old blocks at full pace while the
  others attest a halt. Found by reading the model. Statements now say whether their node is in demand, and a sixth of the power lifts the limit.
- **Vetoes are addressed to the sender's own key.** Those of several keys share one broadcast, which the limit would have dropped. They now have a flag and a budget.
- **A node whose peers show no demand asks alone.** At the start of a halt their statuses have not arrived yet: 150 nodes started 40 waves, and 1,000 over 256.
- **A node's endorsements follow its credentials.** A credential for a cluster that lacks the key has none, so the node lost its identity, and the
  halt of `pointed-before-migration.json` never ended.
- **A burst of 1,000 broadcasts before a disconnection is cheap.** In `flood-on-live-chain.json` it raised the median node's received bytes by 62%. With 256, CPU rises
  from 8 to 9%, sent bytes by 24% and received ones by 25% (virtual time, small machines, one run each).

## What is left

- Flooders that mark their messages as vetoes get 6 a second for each of up to 8 nodes per validator, on a live chain too. No limit may delay a veto.
- A peer that lies about distances can drop claims, evidence and monitor reports.
- The relays let a congested primary hand its proposals to its standby. The mesh has no congestion flag, so the configured roles always apply.
- `bare-quorum-slow-links.json` resumes after 20.6 to 28.7 s in seven runs in virtual time (relays: 23.1 to 26.5 in four), against a goal of 15. Over its round trips of 1.2 s, a wiped node needs 5.7 s to catch up, the halt proof
  6.5 s more, each of three skipped rounds 2.8 s, and the round that commits 5.3 s. Only skipping several rounds with one signature could come close.
- `congested-bare-quorum.json` needs four nodes whose links of 4 Mbit/s cannot carry the load. They fell 20 blocks behind, and were still behind 32 s into the halt. Up to 512 KiB of batches
  waited at each of 20 peers, and delayed the statuses by 25 s, so the nodes did not learn that they were behind and kept following lanes. Closing a peer's window for batches
  while they queue gave one failure at 32 s and two resumptions within 30 s; also taking the height from statements gave 27.1, 27.2, 28.5 and 30.7 s. **The whole scenario still fails**, with 32.0 s at `2eb6c1c7`
  and only two commits in its last 45 s, whose rounds miss prevotes. The relays needed 11 to 20 s with real processes.
  What is left is the 4 MB that peers send before their windows close. A slow start of each window would bound that, and was not tried.
