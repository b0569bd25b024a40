# Block store: an append-only log, not a database

## Problem

A node must make a block durable before it precommits it. In the main job 260 nodes do that for the same 600 KB at the same
instant, once a second, on one disk, inside a budget of about 70 ms of CPU per node and block for everything. The architecture
suggested Pebble. A log-structured merge tree writes each value to its log, again when it flushes, and again in each compaction,
and a transaction index adds 3,000 random keys a block.

## Options

`experiments/blockstore` runs 260 stores in one process. All write one 600 KB block and sync it at the same instant, 10 blocks,
500 ms apart. Three rounds, designs alternated, on the 32-core machine (ext4 on a virtual disk), whose other load was light but not controlled.
Latency runs from the common start to the end of the sync. CPU is the process's own, so it omits the kernel's journal thread.

| Design | p50, ms | p99, ms | CPU per store and block, ms |
|---|---|---|---|
| Pebble, default options, with a key per transaction | 221, 191, 201 | 949, 644, 706 | 28.1, 26.4, 22.7 |
| Pebble, block only | 113, 111, 103 | 549, 481, 531 | 17.4, 16.0, 14.1 |
| Append to a file | 61, 86, 93 | 81, 130, 115 | 0.96, 0.94, 1.00 |
| Append to a preallocated file | 53, 89, 94 | 71, 101, 111 | 0.67, 0.68, 0.72 |
| Overwrite a recycled file | 59, 66, 68 | 76, 75, 76 | 0.54, 0.54, 0.57 |
| The same with `O_DIRECT` | 65, 76, 75 | 88, 88, 88 | 0.48, 0.50, 0.46 |
| Append with `O_DIRECT` | 96, 113, 103 | 110, 128, 116 | 0.60, 0.61, 0.64 |

The roofline is the disk: 160 MB in 60 to 75 ms is a little over 2 GB/s, and every flat design is within a factor of two of it.
Pebble was not tuned; a larger memtable would flush less often, at the price of memory in each of 260 processes.

## Decision

Plain appends. Pebble would take a third of the CPU budget, and its p99 alone exceeds the 500 ms target for a decision.

The first plan was to recycle files, as write-ahead logs do. It gains 0.4 ms of CPU and up to 25 ms at the median, and only when 260
nodes share a disk. It costs a salt in every checksum to tell old records from new, and a reader can have its file overwritten
under it. The write also starts when the block arrives and overlaps the prevote round. That was not worth a second way to fail.

## Details that followed

- **One write per block.** The pending block is the committed block; the commit record points to it.
- **No key per transaction.** A block adds 8 bytes per transaction to a slice in memory. When a segment ends, the entries are
  distributed over 256 buckets by their first byte, with no sort. A lookup reads one bucket per segment. The index is a cache,
  so it is never synced. Lookup time grows with the retained window, which is the price of doing almost nothing per block.
- **No state per block.** Three validator sets and the claim table are tens of kilobytes at 200 validators, and several times a
  lightly loaded block at 1,000. The state is stored at every 32nd height and derived in between by the function that execution uses.
- **A new segment at each start.** The file system interface has no truncation. Starting a new file also means that the remains
  of a torn write can never follow a valid record.
- **The gap in sequence numbers.** A snapshot restore must drop all history atomically, and unsynced deletions can come back
  after a power loss. Skipping one number makes the creation of the new segment the commit point.
- **The restore target.** The application's snapshot and the store cannot switch in one step, and either order leaves a crash
  window in which the two do not match. The store records the target first; a start that finds the application at that height
  finishes the switch. The power-loss test of `internal/execution` crosses this window.
- Pebble's `vfs.File.Write` may modify its argument. Blocks are shared with gossip, so the store uses `WriteAt`.

## The page cache

In a whole-system profile of `steady.json`, the store took 4.7% of all CPU, five times the experiment's figure. Three quarters were
`pwrite` allocating pages, about 30 µs each: that virtual machine returns free memory to its host, so a new page is a fault in the
hypervisor, and 260 nodes took 160 MB of new pages a second. A commit now drops all but the last 2 MiB of the segment from the page
cache, and the kernel reuses those pages. The store fell to 2.9% of a total that was a third smaller, or from about 6.7 to 2.8 ms a
block (one profile each, loaded machine). We did not measure it alone on a machine that keeps its memory, where it may gain nothing.
The price is that the first read of an older block comes from the disk. So this was [withdrawn](cpu-per-block.md), and later rebuilt to keep the last 32 blocks.

A lookup of an unknown hash takes 2.2 to 2.6 ms with 131 segments, the default window at the full load, and 25 to 26 ms with 1,301
(`go test -bench Unknown ./internal/store`, busy machine, small segments). An archive would need a second level of index.
