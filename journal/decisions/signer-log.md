# The signer's log format

## Problem

Every signature waits for this log, and the safety design asks more of it than an ordinary
write-ahead log gives:

- One sync per batch, with no slow outlier. An outsider's signer writes a commit and a polka of
  about 13 KB each per block, so a small log must compact often, and compaction is on the signing path.
- A log that has lost acknowledged records must say so. The replica is then *restored* and needs a
  stronger proof. A harmless torn write must not say so, or a power loss everywhere would leave
  too few intact signers for the chain to resume.
- That evidence must outlive a crash during the repair (counterexample 11).
- 143 signers share one disk in the full-size scenario, and restart time must not grow.

## Preallocation

A throwaway program wrote 12.5 KB and called `fdatasync`, 300 times per variant, with the variants
alternated three times, on ext4 on a shared 32-core machine. Medians of the three runs:

| File | Write and sync |
|---|---|
| Grows with each write | 468, 604, 674 µs |
| `fallocate` | 471, 558, 506 µs |
| Filled with zeros beforehand | 248, 223, 229 µs |

`fallocate`, which is what Pebble's `Preallocate` calls, gains almost nothing: the first write to
each extent still changes metadata. Writing zeros halves the cost.

## Compaction

| Option | Syncs | Time |
|---|---|---|
| New zero-filled file, sync, rename, sync the directory (same throwaway program) | 2 | 2.4, 2.7, 3.4 ms |
| Two fixed files; overwrite the inactive one (`BenchmarkWrite/compact`) | 1 | 0.21, 0.21, 0.17 ms |
| For comparison, an ordinary batch (`BenchmarkWrite/append`) | 1 | 0.21, 0.16, 0.22 ms |

We chose two fixed files. A compaction is then just a batch that happens to hold the whole state,
and it replaces the append instead of following it. It has a second benefit: the inodes never
change, so a changed inode or birth time always means that somebody copied the files.

Each file has 1 MiB, or eight times the snapshot if that is more. Opening a full log takes 2 ms.

## Torn tail or damage

The usual format has one checksum per record. A bad record followed by good ones is damage, but a
bad last record is ambiguous, and logs treat it as a torn write. For a signer the last record is
the one that matters: a flipped bit there would silently lower a high-water mark.

So the checksum is per 512-byte sector, the unit that a disk writes atomically. Each sector also
names its generation and batch. A power loss leaves only valid sectors, old or new, in any
combination; a sector with a bad checksum is damage wherever it is. Batches start on a sector
boundary, so a write never touches a sector that holds acknowledged data. The price is 4% of the
space, plus padding.

| Found after the last complete batch | Verdict |
|---|---|
| Zeros, or sectors of earlier generations | Clean |
| Some sectors of the next batch, or of a later snapshot | Torn tail |
| A sector of any later batch | Damaged: it was written after a sync whose data is gone |
| A bad checksum anywhere, a truncated or missing file | Damaged |

What remains invisible is a last batch whose sectors revert to valid older content. That is a
silent rollback, which the peer proof and the custody claim cover. A device that tears inside a
sector yields a false "damaged", which costs a proof and no safety.

## Three hazards of reusing files

Each rule has a test that fails when the rule is removed.

1. **Sync before trusting.** A killed process can leave a complete snapshot only in the page cache.
   The restart reads it and overwrites the other file, which was the only durable copy. So `Open`
   syncs both files first.
2. **A marker during repair.** If the newest snapshot is damaged, the repair overwrites exactly that
   file. A power loss then leaves an older, perfectly valid log and no sign. So the repair first
   makes a `REPAIRING` file durable, and removes it after the snapshot that records *restored*.
3. **Never reuse a generation number.** Two torn attempts at one generation could combine into a
   complete snapshot of mixed content. The next generation is above every sector on the disk.

The power-loss sweep, which fails each storage operation in turn and drops a random subset of the
unsynced sectors, caught the removal of rules 1 and 2 but passed without rule 3: it never tears two
restarts in complementary halves. That schedule is now a test of its own.

## The key store

age's passphrase mode takes about 0.9 s and 256 MiB per file, or nine minutes for 600 keys. So the
passphrase encrypts only one generated identity, and each key is a file encrypted to that. Adding a
key writes one file and needs no stretching.

The first version used X25519 identities and loaded 600 keys in 144 to 149 ms. age 1.4 deprecates
them in favor of hybrid ML-KEM identities, which take 214 to 234 ms. Keys at rest are long-lived, so
we took the hybrid ones. A passphrase file may still hold either kind.
