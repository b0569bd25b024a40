# The signer journal survives the loss of a replica

**Problem.** Each replica recorded only what it had signed. With one key holder stopped for 15 blocks and the other then replaced, 15 of 15 signed heights
were gone without a warning. Crashes, retention and failed writes were silent too.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Each replica journals the votes that it accepts | An accepted vote may never be signed, and a replacement regains nothing |
| `signer replace` copies the journal | The disk that had the only copy is already lost |
| Entries in the replicated protection log | Adds bytes to the write that each signature waits for, and compaction discards them |
| Chunks on the peer connection | A vote would wait behind a chunk, and 0.3.0 closes the connection on an unknown frame |
| **Copy append-only segment files over administration connections** | Chosen |

One process writes a segment, so the shorter of two copies is a prefix of the longer, and lists of names and sizes are the whole protocol. The sender applies the
receiver's size limit to the union of both lists, so a deleted segment is not sent again. Each replica's entries have their own limit: a shared one would have
deleted stored entries at the upgrade. Segments of format 1 are renamed, and their content stays.

## Gaps

Gaps are derived when reading, because a crashed replica or a full disk cannot write a notice. A process creates an empty segment at its start, and appends an
end marker at its stop. A missing marker or a break in the segment numbers is a gap, and the next segment's name carries the cause. The command intersects the gaps of
all copies. A replacement always leaves one: no replica can know that the lost home did not run again after its last copy.

A mistake that the tests found: the exchange skipped the receiver's active segment by name alone, although two replicas that start at one instant have equal names.

## False reports

- "3 entries match" counted the entries shown. An exact count would decompress the whole journal, so the search reads one more entry and says that more match.
- "ran" was written before a command took effect. It is now `started`, and the command sends its outcome at its end, which costs up to 2 s if a replica hangs.
- "The node asked for no precommit" came from a node's memory, which a restart clears. The node now also consults the signer's record.

## An audit export

Replica, segment name and byte offset identify a batch on every copy, and can serve as a cursor. Records are JSON, so the chain, the full hash and the
requesting node can be added without a new format. They are not recorded yet.

## Measurements

One machine, four cores, with other work on the host. "Before" is `7b3978d4`. `haltsafe bench signer --duration 6s`, alternated; no request was refused or unanswered.

| Row | Before | After |
|---|---|---|
| `no-delay`, p50 in ms | 5.1, 4.8, 4.4 | 4.2, 4.7, 4.7 |
| `no-delay`, p99 in ms | 10.9, 10.1, 8.0 | 10.0, 9.6, 14.4 |
| `saturation`, signatures a second, "before" run first | 20,808, 19,116, 20,313 | 20,193, 17,633, 17,050 |
| The same, "after" run first | 16,271, 14,994, 15,464 | 18,753, 17,281, 17,353 |

The first three pairs suggested a loss of 3 to 16%. In the opposite order the other binary lost, so the order explains it. Signing during the copy of a backlog was not measured.

`signer journal`, one run each, in seconds. The large journal is synthetic: 480 MiB of format 1 from one replica, with 3 million heights of 60 keys.
Tests shared the cores, more so during the "before" runs, so these show no gain.

| Query | Before | After |
|---|---|---|
| One entry stored | 0.12 | 0.07 |
| Large: the last 100 | 0.24 | 0.07 |
| Large: the last 10,000 | 0.61 | 0.32 |
| Large: one of the oldest heights | 4.8 | 2.5 |

Both peers had the large journal 132 s after the upgrade, over loopback. The copy pauses for four fifths of the time.
