# Storage damage: record what was pruned, repair beside the original

## Problem

The store inferred intent from what it found. A gap in the segment numbers meant "a snapshot replaced the older ones", so one missing
file of ten deleted eight more. Any failure to load a checkpoint meant "damaged", so one EIO, or a new format version, deleted them
all. An invalid record meant "torn write", so a flipped byte dropped committed blocks without a log line, and usually left the
application above the store, which prevented the start.

## Deleting

The log now records its base, and syncs that record before it removes a segment: one more sync per 16 MiB. Everything from the base up
must exist, so even the loss of the oldest segment is seen. Opening deletes nothing. A checkpoint read has three outcomes: bytes that
fail their hash (use the older file, keep this one), and an I/O error or an unknown version (stop).

## Where repaired blocks go

| Option | Verdict |
|---|---|
| Rewrite the segment | Commits refer to blocks in earlier segments by offset, so a rewrite damages the neighbor. It also needs every lost height at once |
| Cut the log at the damage, and catch up | Discards intact blocks that peers may have pruned |
| A small segment that overrides a range of heights | Chosen. It reuses the reader and index, each batch is durable progress, and the original never changes |

Repair runs downward. The node's own header above a batch covers the whole engine state, which covers the block before it, so no
trust rule is needed. Events are the exception, since no hash covers them; two peers must agree if two have the block.

## Not resynchronizing after an invalid record

Searching for the next valid checksum would save the rest of a damaged last segment. But a transaction's memo can hold a well-formed
commit record, and after a torn write of that block the search would accept it. The node falls back to the valid prefix instead, and
cannot tell damage from a torn write, so it warns of both.

That leaves the application above the store. The first idea, to restore a snapshot, would cost an archive its history for one byte, and
a Cosmos SDK application cannot take a snapshot over existing state. The node now starts with a *mismatch*: consensus calls wait, while
catch-up fetches the engine state at the application's height, and the skipped blocks become ordinary damage. The same state covers
lost checkpoints, damaged blocks that a replay needs, and a deferred `InitChain`. One case remains: an external application at the very
height of a halt has no later header to prove it, and waits for the next block.

## A failed sync

Linux marks the pages clean, so a restart read them, synced nothing, and built on them. Each record now carries the synced size, as
Pebble's log does, and a start writes the bytes above it again from the copy that it verified. Rewriting the whole segment would have
needed no new field, but costs 260 restarting nodes about 2 GB.

## The page cache

The eviction of journal/decisions/block-store.md is removed. On an idle machine with one node, in three alternated runs, in ms:

| | With eviction | Without |
|---|---|---|
| `BenchmarkProcessBlock` | 6.4, 5.9, 6.2 | 6.5, 6.5, 6.0 |
| Catch-up of 110 full blocks | 862, 767, 699 | 700, 738, 712 |

With 260 nodes on one virtual machine it had saved about 4 ms per node and block. That was not measured again.
