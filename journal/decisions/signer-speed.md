# Where the signer's time goes

The figures are from `haltsafe bench signer`, with the variants alternated three times. Unless a table says otherwise, they
are from a quiet 32-core virtual machine. On the development machine, at a load of 60 to 400, the same rows varied threefold.
The first pass missed the latency and saturation targets. The second, from "Asking one key holder first" on, met saturation.
The third, at the end, found a fault in the benchmark, and took the garbage collector out of the tail.

## Rooflines

| Path | Floor | First pass | Second pass (`edc5e9f`) |
|---|---|---|---|
| One key, sites 10 ms apart | 10 ms and one flush with its wake-ups, about 11.3 | p50 11.2 to 11.4 | |
| 60 keys, primary and standby | 6.1 ms, plus fanning the messages in and out | p50 9.0 to 10.3, p99 11.2 to 14.8 | p50 8.7 to 9.0, p99 10.6 to 11.7 |
| Saturation, nodes and replicas on 8 cores | 41,000/s if both key holders answer, 82,000 if one does | 31,200 to 33,500 | 50,800 to 60,400 |

The saturation floors come from MockPV, which records nothing. It needs 58 µs per signature and its nodes 40 µs, for one
request and one reply. Fanning out is not free either: MockPV's p99 for 60 keys is 3.4 to 4.2 ms, which is more than the
whole allowance of 3 ms that the latency targets leave. Those targets are still missed.

## Design

There is no event-loop goroutine. The goroutine that reads a frame applies it under one mutex, and other goroutines
compute the signature while the log's goroutine syncs. Sends only append to a buffer. So a stalled disk or frozen peer blocks
nobody: over 27 runs of the first pass that killed, froze or stalled each replica, the longest request took 28 ms.

## First pass: each change by itself

| Change | Before | After |
|---|---|---|
| A goroutine that finds others waiting for the mutex leaves the flush to the last of them | one node: 866 to 911 µs CPU per signature, 5.1 to 5.4 syncs a burst | 690 to 798 µs, 2.7 to 3.0 syncs. Saturation unchanged |
| Peer frames hold each distinct vote once, and their buffer is reused (measured together) | saturation 21,800 to 22,100/s, 250 to 254 µs | 26,100 to 26,900/s, 178 to 204 µs |
| The encoding alone, in `BenchmarkReplicatedVote` | 129 allocations, 31.8 KB a vote | 29 allocations, 20.4 KB |
| At most 4 threads instead of 32 | two nodes: p99 16.0 to 16.5 ms, 516 to 526 µs | 13.3 to 13.8 ms, 228 to 254 µs |

The thread limit was the surprise. A burst wakes every idle thread, and they spin. Two threads were too few (p99 14.1 to
16.2 ms, even with rare collections).

## First pass: what did not work

- **A map to find equal votes.** Go stores map keys above 128 bytes on the heap, so the encoder became the largest
  allocator. A search of the last 32 distinct votes allocates nothing.
- **Collecting garbage less often.** With 32 threads, `GOGC=800` took 3 ms off the p99 in two of three runs, so a minimum
  heap growth of 24 MiB was added (commit "Limit a signer's threads and collect its small heap less often"). With four threads
  the gain was gone: 12.1 to 12.7 ms against 12.2 to 14.2, and no better without delay. It cost 18 MiB and was removed.
  At saturation `GOGC=400` gives 28,400 to 34,400/s instead of 26,100 to 26,900, but takes 160 to 170 MiB.
- **Asking only the nearest key holder** (two rows of the benchmark then). It halves messages and signatures: saturation rises from
  30,000 to 33,500/s to 44,600 to 53,200, and the p99 falls from 12.1 to 12.7 ms to 10.8 to 11.7. A node would then need a
  timeout to notice a frozen replica, and failover would be an event again. 600 keys need about 1,300 signatures a
  second, so the throughput would buy nothing. Nodes kept asking both, until the second pass.

In the last profile of a saturated key holder, system calls take 27% and ed25519 25%. Allocation and collection, at about
17%, are the largest part that is ours.

## Asking one key holder first

At 33,000/s a signature cost 240 µs over all processes, and 50,000/s allows 160. Two ways to stop doing the work twice:

| Option | Saves | |
|---|---|---|
| The second holder gets the request, but answers only after a delay | One signature and one reply: about 45 µs by the profile | Not built |
| The node asks the second holder only after a delay | Also one request: about 80 µs | Chosen |

A node beside a holder gains no time by asking the far one: its request and the near holder's forward arrive there together.
By the triangle inequality it loses at most one round trip to the near holder, hence the bound of 2 ms on that round trip.

The price is that a frozen holder is noticed by a timeout. With the primaries' holder frozen, the longest request takes 32 to
33 ms instead of 28, against 9 ms without a fault. Only one request per node waits, and the standby's does not.

What went wrong on the way:

- **A fixed delay of 25 ms.** Saturation had two states: 49,600/s at 99 µs in one run, and 32,200 to 35,600 at over 140 µs for
  three nearly equal builds. Once a request is late its work doubles, which makes the next ones late. The delay is now twice the recent
  latency, from 20 to 40 ms. The same commit judges distance by the shortest round trip instead of the latest, which load
  inflates; the two were not measured apart. A cluster that is slower than 40 ms still does all work twice, as before.
- **The standby took its primary for silent.** A holder judges that by the primary's requests, which the far one no longer
  gets. Found by reading; holders now pass the height on.
- **A holder waited for certificates** that its uploaders had sent to the other one. Uploaders ask both.

## Second pass: each change by itself

One build of `edc5e9f` with a temporary switch per change. No request was refused or unanswered.

| Variant | Two nodes: p50; p99, ms | CPU per answer, µs | Saturation, per second |
|---|---|---|---|
| All changes | 8.7 to 9.0; 10.6 to 11.7 | 178 to 183 | 50,800 to 60,400 |
| Asking both holders at once | 9.1 to 9.6; 11.2 to 12.1 | 220 to 246 | 32,300 to 36,200 |
| No yield before the flush of a burst | 8.9 to 9.3; 11.0 to 11.3 | 193 to 216 | 52,000 to 54,200 |
| No collection between bursts | 8.5 to 9.2; 10.8 to 11.8 | 162 to 191 | |
| The driver on 8 threads instead of 32 (adopted later, for every signer) | 8.2 to 8.8; 9.6 to 10.7 | 156 to 185 | |

Collections ran in every seventh burst, so moving them into the pause should have cut the p99. The median p99 went from 11.2 to
10.8 ms, which is within the noise.

A comparison of consecutive commits on that machine was void: its processors waited 350 s for the host in two of three runs.
It was repeated on 8 cores of the development machine, with the log in memory. Everything costs about 1.5 times as much there.

| Change | Two nodes: CPU per answer, µs | Privval without delay: p50, ms | Saturation, per second |
|---|---|---|---|
| End of the first pass | 284 to 327 | 4.1 to 4.5 | 20,400 to 21,200 |
| One holder first, fixed delay | 250 to 262 | 3.8 to 4.2 | 22,300 to 24,000 |
| Reused vote buffers, shared sign bytes, extensions signed during the write | 223 to 231 | 3.5 to 3.8 | 22,500 to 27,400 |
| The yield, and collection between bursts | 236 to 256 | 3.1 to 3.5 | 20,300 to 23,300 |
| A writer goroutine only while there is data | 241 to 273 | 3.3 to 3.8 | 20,700 to 22,500 |
| Adaptive delay, shortest round trip | 224 to 245 | 3.5 to 3.6 | 32,400 to 33,400 |
| Uploaders ask both; fewer deadline updates | 234 to 245 | 3.3 to 3.8 | 32,600 to 33,300 |
| Signatures precomputed on half of the threads | 225 to 243 | 3.0 to 3.6 | 33,500 to 35,300 |

Under the fixed delay saturation depends on how many requests are doubled, so those rows say little. The on-demand writer
gained no time; it stayed because it saves about 2 MiB at 600 keys. The wait before a slow sync is in
[signer-group-commit.md](signer-group-commit.md).

## Second pass: what did not work

| Attempt | Result |
|---|---|
| 8 threads per replica | p99 10.9 to 11.8 ms, and 201 to 235 µs |
| 3 threads; 128 inputs per flush | Saturation 54,000 to 57,500; 53,000 to 59,000: within the range of 4 and 32 |
| `GOGC=200` | 55,700 to 62,100/s, but 108 to 111 MiB |
| Waiting for the whole burst on a fast disk too | 1.1 syncs a burst instead of 3.3 to 4.0, and no faster: p99 10.5 to 11.1 ms |
| No rounding of the emulated link's delivery times | p99 10.4 to 11.2 ms: the emulation's timer is not the cause |
| A reply's wire messages on the stack | 704 bytes instead of 944, and no faster |

A pre-expanded ed25519 key was not tried: SHA-512 is under 2% of a holder's profile, and expansion is only a part of that.

## Where the remaining latency is

Timestamps in all four processes during the two-node row, on 8 quiet cores of the development machine, as medians of the faster
half of the bursts:

| Event | ms after the start |
|---|---|
| The driver has sent all 120 requests | 1.3 |
| A holder has read its 60 | 1.6 |
| Its first sync runs | 1.1 to 2.6 |
| Its second, with the rest of the burst | 2.7 to 3.3 |
| The last acknowledgement is read at the other site | 8.7 |
| The last reply is written; read | 9.3; 9.9 |

No step is large. The first sync after a pause takes twice as long as the next, and most votes wait for it and then for their own.
Two overlapping writes could save about 0.7 ms of that, we guessed. The third pass built that, and it saved nothing.

## The slow failover that was none

Native rows that killed or froze a replica showed requests of 300 to 700 ms. That is near two of a node's 250 ms retries, so we
suspected the hedging. But the benchmark's nodes have no retries, and 15 such rows run by themselves stayed under 70 ms on a busy machine.
The slow rows all came right after a privval row, and `ps` showed the driver using seven cores during them.

CometBFT's `SignerListenerEndpoint.Stop` marks the service as stopped, and then waits for the request in progress. Meanwhile its accept
loop fails and retries without a pause. The benchmark had killed the signer first and did not wait, so up to 120 such loops ran into the next row,
on the driver's 8 threads. It now stops the nodes first, and waits (`e631fc7`). The signer did not change.

| `kill-b`, native, after a privval row | p99; longest request, ms |
|---|---|
| Before, shared machine | 355; 708 |
| After, an 8-core machine | 19; 27, and 20; 25 |

Every earlier figure of a row that followed a privval or peer row is suspect for the same reason, the `baseline` tag's 119 and 246 ms included.

## Third pass: the tail

`perf record -g` at 5 kHz over all four processes, drawn as one line per thread and burst, showed what a flat profile had not. The witness's
heap is so small that it was collected within bursts. And with one node, the holder's 12 ms idle timer, which started at its own write,
fired just as the acknowledgements arrived. A p99 over 60 bursts is in effect the worst burst, so one collection sets it.

The heap may now grow by 16 MiB, and a burst lasts until its signatures are sent. `e9e481a` against `ff390b6`, alternated six times on an
idle machine, as the median p99 and its range in ms. No request was refused or unanswered.

| Row | Before | After |
|---|---|---|
| Two nodes | 11.3 (10.1 to 11.4) | 10.6 (10.1 to 11.0) |
| One node, native | 15.3 (14.9 to 16.1) | 15.0 (14.2 to 15.6) |
| One node, privval | 16.4 (15.9 to 17.1) | 14.5 (14.2 to 15.4) |
| No delay, native | 6.1 (5.0 to 7.5) | 4.4 (4.2 to 4.5) |
| No delay, privval | 7.0 (5.8 to 8.6) | 5.2 (4.7 to 5.4) |
| MockPV, the same program on both sides | 4.1 (3.5 to 5.4) | 4.0 (3.6 to 4.2) |
| Saturation, thousands a second | 53.7 (46.7 to 61.6) | 47.4 (46.5 to 56.1) |

Only the privval and no-delay gains lie outside the earlier range. The lower saturation lies inside it, but may be a real cost: three more alternations gave 48,300 to 60,300 before, and 50,200 to 54,800 at `c5a696b`. A replica
of 60 keys takes 4 to 10 MiB more. On an 8-core machine, the timer alone took the one-node medians of five runs from 14.0 to 13.5 ms
(native) and from 15.5 to 14.9 (privval), and the heap's growth then to 13.3 and 14.1. A second such machine, with steal time, showed no difference.

## Third pass: what did not work

Commit `e9e481a` has the first five behind `HALTSAFE_VARIANTS`. Medians of the p99 in ms, for two nodes; and for no delay.

| Attempt | Without | With | |
|---|---|---|---|
| Up to four log writes in flight | 11.3; 6.1 | 11.1; 5.6 | The sync's p99 rose from 1.2 to 2.0 ms with two nodes. Recovery would have to accept a torn write before a whole one |
| `O_DIRECT` with `O_DSYNC` | 11.3; 6.1 | 10.9; 5.5 | Within the range. It would bypass the file-system interface that the power-loss tests use |
| One write for the whole burst | 11.3; 6.1 | 11.2; 5.5 | The median latency rose by 0.3 ms |
| Polling until the acknowledgements arrive (8 cores) | 10.1; 7.3 | 13.6; 7.4 | Three times the CPU |
| Collecting the driver's garbage between bursts (8 cores) | 10.2; 5.9 | 10.9; 5.4 | |
| Writing to a node without a writer goroutine (shared machine, three runs) | 12.1 | 12.0 | A frozen node could block a replica |
| Six threads; replies in chunks of 4 instead of 16 (the same) | 12.1 | 12.4; 12.2 | |

One more comparison was void: the host withheld so much CPU that identical builds gave 18 to 57 ms.

What remains is the cost of 60 connections on cold cores. A holder spends about 34 µs per reply in its write, most of it in the kernel's loopback
path and the wake-up of the reader, and a quarter of its CPU in Go's scheduler. With the log in memory, where a sync takes under 0.1 ms, the
two-node p99 was still 8.9 and 9.2 ms: 3.9 ms or more above the link's delay, where the target allows 3, and as much as MockPV needs to do nothing but sign.

## Fourth pass: the cost of the polka

Since `229d78f`, a replica verifies a round's polka before its first precommit, so the benchmark now times the two steps apart. All runs
had 60 keys and an 8-core machine. A p99 varies by 2 ms between runs, so the first two columns give the median of each burst's slowest
precommit. Ranges are over the alternated runs, in ms. The rejected variants were not committed.

| Variant | Two nodes | One node | One node, p99 | |
|---|---|---|---|---|
| `229d78f` | 9.3 to 9.5 | 13.4 to 13.6 | 15.6 to 17.0 | |
| One thread verifies | 11.8 to 12.4 | 16.5 to 17.3 | 19.1 to 21.1 | The start |
| Four threads | 10.9 to 11.5 | 15.5 to 16.1 | 18.6 to 20.3 | Adopted as GOMAXPROCS - 1; three threads gave 15.8 to 16.0 with one node |
| Four threads, and no upload requests | 10.7 to 12.1 | 15.5 to 15.8 | 16.6 to 18.8 | No gain in the median, and a vote hangs if no node uploads unasked |
| Four threads, skipping the replica's own 60 signatures | | | 16.6 to 18.1 | An upper bound for reusing them, since it compared no bytes. Not built |
| No verification | 9.8 to 10.4 | 14.1 to 14.6 | 16.3 to 18.3 | An upper bound for verifying during the sync, which needs tentative locks. Not built |

The result, alternated six times, as the median p99 and its range. `85867cb` is `229d78f` with today's link emulation. No request was
refused or unanswered.

| Row | `229d78f` | `85867cb` | `f992b8d` |
|---|---|---|---|
| Two nodes, prevotes | 11.4 (10.9 to 12.8) | 12.2 (10.6 to 15.0) | 12.7 (11.4 to 14.0) |
| Two nodes, precommits | 11.4 (10.5 to 11.9) | 11.8 (10.8 to 13.5) | 14.1 (13.1 to 16.3) |
| One node, prevotes | 16.1 (15.0 to 19.3) | 17.5 (16.4 to 20.2) | 16.5 (16.0 to 17.8) |
| One node, precommits | 16.7 (14.9 to 17.9) | 16.6 (16.2 to 22.5) | 19.1 (17.6 to 20.9) |

On equal links, prevotes differ by less than the range. Precommits are 2.3 to 2.5 ms slower: all 60 arrive at once, so each is in effect
the round's first.

Grouping the activity journal's records and caching encoded messages narrowed the loss at saturation. Three alternations gave 32,300 to
35,800 signatures a second against 34,600 to 37,300, and 141 to 150 MiB against 85 to 87. The workloads differ: a new height now needs a
proof, so the row signs prevotes in many rounds of one height, and a key holds 32 entries. With equal workloads (`slow-disk-600`), it is 117 against 88 MiB.
