# Lookup by hash in an archive

**Problem.** Each segment has its own index file, and a lookup read one bucket of each. That is linear in the archive: 24 ms at
1,500 segments, and about 10 s after a year at 3,000 transfers/s, extrapolated.

`BenchmarkArchiveLookup` has 1,500 segments with 20,000 entries each. All runs were on a heavily loaded host.

| Option | Result |
|---|---|
| Index files only | Medians of 24, 26 and 42 ms |
| One Pebble key per entry | Failed. The benchmark had not merged its 30 million entries after 9 minutes. A profile showed about 6 µs of compaction per key in the first tenth. An archive adds 20,000 entries a second at 10,000 transfers/s |
| One key per 16 bits of hash and group of 16 segments (chosen) | Medians of 0.35, 0.26 and 0.31 ms, and 99th percentiles of 2.6, 1.2 and 0.4 ms. The first of those came right after the merge, which took 75 s with its pauses |
| Index files merged in tiers | Not built. Lookups would be logarithmic, but it is a second log-structured store to write and to test for crashes |

The wrong guess was that keys without values are cheap. Compactions cost by the key, so packing entries into values is the whole gain.

A lookup still reads a 65,536th of all entries, and scans the list of segments in memory. After a year at 3,000 transfers/s that is about
25 MB and a million pointers, so tens of milliseconds, extrapolated. Tiers would be the next step.

A pruning node does not merge: its lookups are bounded by `retain_blocks`, and a validator has no processor time to spare.
The index files stay the source of truth, so a lookup falls back to them while the database is closed, behind or being rebuilt.

The first version kept the database in `blocks/hashes/`, where the pool already has its record of committed transactions. An archive
with an external application could have deleted that record as a corrupt index. A search for tests that touch `data/blocks` revealed it
before any release. The directory is now `blocks/lookup-index/`, and the test requires that the other one stays untouched.
