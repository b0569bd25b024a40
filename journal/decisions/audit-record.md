# An audit record beside the journal

**Problem.** The journal had a vote's slot and twelve digits of its hash. It lacked the chain, the full hash, the node and the signature, so nobody outside could check it.

| Option | Result |
|---|---|
| Store only the message, and sign again at the export, since ed25519 is deterministic | Rejected by reasoning. Replicas trust each other's journal copies, so a stolen witness could obtain a signature of anything |
| Add the signatures to the journal's entries | Rejected by arithmetic. 60 keys write 1 GB a day, which would cut the history of missed blocks and commands to half a day |
| A second journal with its own size limit | Chosen. It shares the segments, copies and gaps, and leaves the journal's files as they were |

**Encoding.** `BenchmarkAuditRecord`, one run each on a busy host, with the flush:

| Form | 60 keys | 10,000 keys |
|---|---|---|
| A JSON object for each signature, fastest gzip | 109 bytes | 140 bytes, 12.1 µs |
| A table of keys for each batch and packed signatures, Huffman coding only | 110 bytes | 100 bytes, 5.1 µs |
| The same with the fastest gzip (chosen) | 96 bytes | 94 bytes, 5.2 µs |

A signature has 64 bytes, and the segment's base64 makes that 85.

**Cost.** `bench signer --rows two-nodes/haltsafe`, which signs 3,000 votes a second, alternated with a build that records no signature, on four cores of a busy host:

| Runs | p99 with, ms | Without | CPU per signature with, µs | Without |
|---|---|---|---|---|
| Four of 11 s | 20.8, 18.6, 22.2, 21.9 | 20.2, 19.5, 18.4, 18.9 | 249, 233, 225, 213 | 211, 203, 199, 196 |
| Three of 4 s | 23.5, 21.9, 21.8 | 18.3, 17.1, 14.0 | 277, 263, 270 | 258, 250, 223 |

At saturation the noise was larger than the difference: 12,000 to 16,900 signatures a second with it, and 11,500 to 16,600 without. No request was refused or unanswered.
10,000 keys at a block a second would send 2.5 MB a second to each peer, by arithmetic. That was not run.

**Cursor.** It is a file with an offset for each segment. One position for each replica would skip entries: after a replacement or a partition, the copy of an
earlier segment can still grow.

**Administrators.** A named administrator is a further certificate with the admin role, which 0.3.0 already accepts. It needs no new rights check, and so has no lesser rights.

**Limits.** The record is written every 5 s, off the signing path, so a crash loses that much and says so. Writing it before the release would add a flush to every vote.
Nothing chains the entries: an operator can omit lines, which only a comparison with the chain reveals.
