# Large states: pages, shards and a manifest

## Problem

At 30 million accounts every node copied 1 GB inside `Commit` at the same height, one insert rebuilt the whole index, and no node could
sync, because a snapshot was buffered before its hash was checked and was therefore limited to 512 MiB. The application hash had to stay.

## Checkpoints

| Option | Verdict |
|---|---|
| Copy under the lock, write later | The copy is the stall, and doubles the heap |
| Write only changed records | The least I/O, but needs compaction, and a snapshot is no longer one file |
| Copy-on-write pages, written in the background | Chosen |

A page holds 32 leaves, 6,912 bytes for accounts. Larger pages make the next block copy more, and smaller ones enlarge the page table that
`Commit` copies. The writer releases each page as it passes, so a state that is written within a block interval is never copied.

## Index

There are 1,024 hash tables instead of one. With equal load limits they would all double within a few blocks, so the limit varies from
1/3 to 2/3. `BenchmarkLargeState`, 30 million accounts, slowest step in ms, three alternated runs on a busy machine:

| | Before | After |
|---|---|---|
| `Commit` | 811, 584, 639 | 4.1, 3.8, 4.2 |
| 3,000 inserts and the hash | 5640, 2683, 4808 | 185, 38, 39 |
| A block that starts at once after `Commit` | 51, 29, 29 | 119, 83, 65 |

## Snapshots

The Merkle tree already had a hash for each 2,401 leaves, or 506 KiB of accounts. Those hashes are now the snapshot's metadata. They
determine the application hash, so the size is authentic before any memory is allocated, each chunk is checked alone, and any peer can
supply it. Separate chunk hashes, as the Cosmos SDK has, would be only as trustworthy as the peer that lists them.

On real processes with 200 ms blocks, the longest block interval across three checkpoints of 1,030 MiB was 265 ms, and a new node
restored the 2,085 chunks in 23 s over loopback. That was before the first correction below.

## Wrong guesses

- Loading through `Insert` looked free. It misses the cache for each record, and that node took 29 s to restart. Grouping the keys by
  shard first opens the state in 6.9 s, against 11.9 s for the flat table (one run each).
- Pages cost more per block than expected. `BenchmarkBlock` without signatures rose from 7.7, 4.6, 4.7 ms to 7.9, 10.4, 8.0 at a million
  accounts, together with the new application rules. For the table alone (`BenchmarkModifyAndHash`, busy machine): flat 11.5, 11.6, 12.4 ms;
  paged 12.2, 13.3, 13.9; paged with dirty nodes prefetched 10.7, 11.0, 12.3. At 100,000 accounts the prefetch gains nothing.
