# A sync per vote against group commit

## Problem

All keys of an operator vote within the same millisecond, twice a block, and each vote must be durable before its
signature leaves. CometBFT's FilePV syncs one file per key and vote, and has a p99 of 35 to 91 ms for 60 keys.

## Options

`experiments/groupcommit` runs three designs on the product's log, without a network. Each figure is the p99 of a burst
in ms, over three alternating runs on a quiet 32-core virtual machine.

| Keys, disk | One log, a sync per vote | A log per key, synced in parallel | Group commit |
|---|---|---|---|
| 1, real | 0.7 to 1.1 | 0.6 to 0.8 | 0.6 to 0.9 |
| 60, real | 14 to 17 | 5.0 | 0.9 to 1.3 |
| 600, real | 123 to 139 | 42 to 55 | 3.3 to 4.9 |
| 60, emulated 10 ms flush | 614 to 620 | 611 to 613 | 20.9 to 21.1 |

The emulated disk does one flush at a time, which is the worst case for a log per key. The real disk overlaps them, and
still ends four to five times behind at 60 keys.

## Decision

Group commit, with no timer: a write starts as soon as the previous one ends, and takes whatever has been accepted. A
single key therefore pays nothing for it. The first vote of a burst gets a write nearly to itself and the rest share the
second, which is why a burst costs two flushes and not one. Waiting a millisecond to fill the first write would save
that flush on a slow disk, and cost every vote on a fast one; at first it was not built.

In the whole signer with 10 ms flushes, `haltsafe bench signer --rows slow-disk` counted 1.93 to 1.95 flushes per burst of
60 keys. With 600 keys it counted 2.05 to 2.15. The likely cause is that 1,200 messages take longer than one flush to
arrive, so that some bursts reach into a third.

## Waiting on a slow disk

If the last two syncs each took 4 ms or more, the first write of a burst now waits until every key has voted, until no input
has come for 1 ms, or for half a sync. Over three runs on a host with contention, that gave 1.04 to 1.23 flushes per burst of 60
keys, and 1.75 to 1.94 at 600. Nodes began to ask one key holder first at the same time, and the two were not measured apart. These
are means: a burst that takes longer than one and a half flushes to arrive still needs a third. On a fast disk the same wait gained
no time ([signer-speed.md](signer-speed.md)).
