# Catch-up

## Problem

In `seventy-return.json` up to 130 nodes return about 100 blocks behind, and the chain cannot commit until they vote. The target is
a first commit within 10 s. Verifying every transaction again would cost each node about 45 ms per full block, on a machine that they
all share.

## First version

Each node fetches blocks from its least loaded peers and takes the signature verdicts from result codes that the next header
certifies. Servers answer on one goroutine at the lowest priority. In the first full-size run the last return took 13.3 s to its first
commit, of which 8 to 10 s were block sync.

A profile of one node gave about 13 ms per block of 3,000 transfers: commit signatures 2.9 (200 equal validators), execution 2.9,
transaction hashes and their Merkle tree 2.5, the parts hash 1.9, transport and server 1.8, store 1.1. Nothing dominated, so three
small changes followed.

| Change | Idea |
|---|---|
| One commit per run | Verify the last block that has arrived, and follow the block IDs back. Each block holds its parent's commit |
| No Merkle tree | The parts hash already covers every byte, and the quorum has checked `DataHash` |
| Deferred sync | Sync only at the last block, and when the application is about to make a checkpoint durable |

Seconds, each change alone and all together, alternated:

| Variant | 64 nodes from 8 peers, 100 blocks of 2,000 | One node from one peer, 110 blocks of 3,000 |
|---|---|---|
| None | 5.02, 4.24, 4.60 | 3.41, 3.53 |
| One commit per run | 3.82, 3.41, 4.11 | 3.42, 3.52 |
| No Merkle tree | 2.78, 3.75, 4.27 | 2.97, 3.21 |
| Deferred sync | 3.43, 3.65, 5.48 | 2.32, 2.47 |
| All | 3.61, 3.11, 4.10 | 2.03, 2.20 |

The first column is `BenchmarkMassReturn` on an otherwise idle 32-core virtual machine whose host was busy. All together gain 22% at the
median; the runs scatter too much to rank the three. The second is `BenchmarkReturn` with the five variants side by side on a heavily
loaded machine, and has only two rounds. It shows a wrong guess: with one peer the pipeline is three deep, the next block has rarely
arrived, and verifying by runs gains nothing. An attempt to run the first benchmark on that loaded machine gave 5 to 21 s with no
relation to the variant, and was discarded.

In the second full-size run the 130 nodes took 6.9 s on average and 8.1 s at most, and the first commit came after 10.4 s. Other
parts of the node had changed as well, both runs shared the machine, and in the second the standbys were profiled. It is no
controlled comparison, and it still misses the target.

Separately, hashing runs of equal leaves once took the results hash of 3,000 transactions from 0.99, 0.92, 0.91 ms to 0.17, 0.15, 0.14 ms.
Every node computes it for every block, and twice in catch-up.

## Snapshots instead of blocks

A snapshot with the 30 blocks after it takes a third of the time of 110 blocks, so always preferring one would help this scenario. It
would also discard blocks that the operator asked the node to keep, after every short outage, and it rests on a weaker trust rule. The
other extreme, a snapshot only when peers have pruned, makes a node restored from an hour-old backup download 2 GB while the chain waits
for it. The rule is now a snapshot when it saves more than 128 MiB. For a validator of a halted chain it is 8 MiB. The node keeps its
earlier blocks, and fetches the skipped ones 10 to 20 s later. With 50 validators and 2,000 transfers a second on 8 cores, that took the
first commit after the operator's restore from 8.7 s to 6.4 and 6.9 s. Making standbys wait 4 s gave 7.1 s, and was dropped.
The gain is not established: 15a61d4, which has the rule, took 6.4, 8.3 and 9.9 s on three such machines.

## Slow links

In `congested-bare-quorum.json`, four nodes on 4 Mbit/s are about 10 MB behind when the chain halts, which is 21 s at the link's rate. They
took 35 to 55 s. The bytes received on each channel showed three causes.

| Cause | Change |
|---|---|
| Gossip kept requesting chunks of the block that catch-up was fetching, at up to 290 kB/s | It waits while the node is far behind |
| Every response was late on a full link, so each was requested from further peers | A second peer is asked only when responses arrive below a quarter of their peak rate |
| The window counted blocks that had arrived, so one distant peer left half of the link idle | It counts outstanding requests, and stays at six or more while they take under 12 s |

The second change alone, and with the third, still left the chain halted for over 31 s in all of eight runs, since chunks took the freed
capacity. At 15a61d4, with all three, four runs resumed after 24.9, 29.0, 30.1 and over 32 s. The limit is 30 s, so the scenario is not yet a test.

## Trust after a long absence

CometBFT's light client refuses a trusted state that is older than the trusting period. Here that would stop every node with an empty
disk once the genesis file is a day old, and the chain must resume without an operator. Block sync from an old state has no such limit,
and can be misled by more than 2/3 of the old validators. So an expired trusted set raises the threshold from 1/3 to 2/3: a snapshot is
then no easier to forge than blocks. An operator who wants more sets `trusted_hash`.

## Faults found late

- Nothing applied `max_block_bytes` to a received block. The proposer's code and the transport's 16 MiB limit each looked like the check.
- Fuzzing the store with repaired checksums found a panic on a commit record with fewer results than its block has transactions.
