# Sending a block's transactions before its header

## Problem

A proposer waits for late precommits so that no key loses its place in a commit. In a failover that wait is up to a second, and the
600 KB of transactions could only start their trip after it. So the wait and the dissemination added up: the chain fell to 0.40 to 0.92
blocks/s in faults, or the wait was cut short and a key lost a block (99.44% on `jisoo.json`). A second cost appeared under load. Execution of
block N, selection and dissemination of N+1 ran strictly one after the other.

## Options

| Option | Verdict |
|---|---|
| A shorter wait | Costs keys their blocks, which matter most to an operator |
| Record late precommits in a later block | A change of the block format and of what applications get in `LastCommit`. Not built |
| Send only hashes, and gossip transactions to all nodes beforehand | Every node would receive and verify transactions one by one. Batches are what make 260 nodes fit ([transaction-signatures.md](transaction-signatures.md)). Not built |
| Send the transactions when the block is due, and the header and commit when they are ready | Chosen. No rule or stored format changes |

## Design

An encoded block ends with its transactions. The proposer of round 0 selects them when the block is due, at least 200 ms after the parent's
proposal, leaving out those of the parent if that is not executed yet. It spreads these bytes, the *body*, as chunks that only its node key
signs. The proposal later carries a *head*: the remaining bytes and the body's ID. Receivers join the two and check the block ID as before, so
a wrong body is no worse than wrong chunks. If the finished block does not end with the body, the proposer sends the whole block.

A body under 64 KB is not sent early, because it would save less than its second set of packets costs. Nodes accept two bodies a height, one
from each node of the proposer. A node that has a body knows that the proposer is alive, and waits 1.5 s for the head instead of 500 ms. That let
the wait for a regular signer grow from 1 to 1.5 s.

## What was wrong at first

At 162 nodes, the first version gave a worst key of 91.9%. Nodes took the long time from a body's first chunk to its head for congestion, told
their peers, and were no longer waited for. Nodes behind a failed parent did the same. Now a node is congested only if its link was saturated,
judged by its peak rate over 100 ms, or if it has every chunk and still falls a height behind. We also tried no detection at all: failovers were
fine, and four throttled outsiders collapsed the pace.

## Result

The body went in together with the changes in [transaction-latency.md](transaction-latency.md) and
[chunk-dissemination.md](chunk-dissemination.md), and its gain alone was not measured. With all of them, 162 nodes on a shared host kept 1.0
blocks/s and every key's blocks through kills, cuts, a power loss, isolation and throttled primaries. At 260 nodes on one host the processors are
the limit, and overlap buys nothing: 0.73 blocks/s before and 0.75 after, one run each beside other work.
