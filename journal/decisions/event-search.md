# Search by event

**Problem.** A relayer of a Cosmos SDK chain finds packets with `tx_search` and `block_search`, and both were refused.
A prototype that scanned every retained block relayed transfers, but each query cost as much as reading the store.

## Options

| Design | Result |
|---|---|
| Scan blocks for each query | Not measured again. Its cost grows with the store, whatever the query |
| Import CometBFT's kv indexers | One key per attribute occurrence, heights in decimal, no removal, and no record of which heights are indexed. It loads every match before it sorts and pages. A canceled search returns what it has found, without an error |
| Posting lists per term and height, in Pebble (chosen) | See below |

A term is a hash of an attribute and its value, or of the attribute alone. The list of an attribute alone carries the
values, so `CONTAINS` and comparisons read one key per block. Keys end in a big-endian height, so results come in order, and
a join skips to the height of its rarest term.

## Numbers

`BenchmarkMillionTransactions`, on four cores of a busy host, with CometBFT 0.38.27 on goleveldb. Each cell is the best,
median and worst of three rounds, with new arguments for each query.

| Query | Here | CometBFT | What gains |
|---|---|---|---|
| Packet sequence (4 matches) | 0.22, 0.23, 0.40 ms | 0.94, 0.95, 1.14 ms | Not examined |
| Channel and sequence | 0.36, 0.37, 0.40 ms | 39, 41, 44 ms | The join skips the channel's other packets |
| Recipient (about 10 matches) | 0.35, 0.38, 0.39 ms | 1.02, 1.06, 1.13 ms | Not examined |
| One of the five busiest senders | 1.8, 2.1, 2.2 ms | 672, 868, 1,064 ms | Only the page's results are loaded |
| Amount above a limit | 52, 61, 72 ms | 638, 705, 709 ms | One key per block, and no `math/big` for small integers |
| The last heights | 0.29, 0.33, 0.38 ms | 608, 620, 641 ms | Heights are ordered |
| `block_search` by equality | 63, 73, 74 µs | 91, 97, 112 µs | Nothing: both do one seek. This misses the goal of a factor of two |

Indexing took 11.8 s and 431 MB, against 69 s and 666 MB. Those times exclude background compaction on both sides, and
CometBFT syncs each block. At 12 µs per transaction, 10,000 transfers/s would take over a tenth of a core before
compaction, so the built-in application indexes nothing by default.

## Decisions

- **The index has a copy of each result.** Otherwise a page of 100 matches could read and decode 100 blocks of 16 MiB.
  Only `prove` and `block_search` read blocks.
- **The indexer compares two sets of heights**, the retained and the indexed ones, instead of consuming a queue of commits.
  An upgrade, a crash, a snapshot and a repair are then all a difference between those sets. The indexed set is written in each
  block's batch, and a query reads it from its own snapshot, so it cannot miss a gap.
- **No write-ahead log.** The store has everything, and a second stream of syncs would compete with those of votes.
- **Pruning deletes a height's keys from a list of its terms.** Partitions by height would make removal free, but add a
  seek per partition to each query. A periodic sweep would double the disk use. Neither was built.
- **Blocks below `catchup.trusted_height` wait**, because only those can be replaced while the node runs. At a start, the last
  indexed block is compared with the store, which detects an emptied or replaced store.

## Differences from CometBFT

Its source shows these defects, which the random queries of the differential test avoid and `TestEveryConditionApplies` lists:
`a.b = 'ibc'` matches the value `ibc/27`; of two lower bounds only the last applies; an equality on the height is dropped beside
a range or a second equality. A comparison with a date matches nothing there, and is an error here.
It also keeps one result per hash, whereas the index keeps each occurrence with a final result.
