# Where the signer's time goes

All figures are from `haltsafe bench signer` on a quiet 32-core virtual machine, with old and new alternated three times.
On the development machine, at a load of 60 to 400, the same rows varied threefold and were useless.

## Rooflines

| Path | Floor | Reached |
|---|---|---|
| One key, sites 10 ms apart | 10 ms and one flush with its wake-ups, about 11.3 | p50 11.2 to 11.4 |
| 60 keys, primary and standby | 6.3 ms, plus fanning 240 messages in and out | p50 9.0 to 10.3, p99 11.2 to 14.8 |
| Saturation, nodes and replicas on 8 cores | about 41,000/s | 31,200 to 33,500 |
| Saturation, replicas alone on 8 cores | about 68,000/s | 38,100 to 45,800 |

The last two floors come from MockPV, which records nothing. It needs 58 µs per signature and its nodes 40 µs, for one
request and one reply. Our nodes ask both key holders and both answer, so twice that is the floor before any replication.
Fanning out is not free either: MockPV's p99 for 60 keys is 3.4 to 4.2 ms, which is the whole allowance of 3 ms that the
latency targets leave. The targets of 9.5 ms and of 50,000 signatures a second were both missed.

## Design

There is no event-loop goroutine. The goroutine that reads a frame applies it under one mutex, and then computes the
signature while the log's goroutine syncs. Sends only append to a buffer. So a stalled disk or frozen peer blocks nobody:
over 27 runs that killed, froze or stalled each replica, the longest request took 28 ms.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| A goroutine that finds others waiting for the mutex leaves the flush to the last of them | one node: 866 to 911 µs CPU per signature, 5.1 to 5.4 syncs a burst | 690 to 798 µs, 2.7 to 3.0 syncs. Saturation unchanged |
| Peer frames hold each distinct vote once, and their buffer is reused (measured together) | saturation 21,800 to 22,100/s, 250 to 254 µs | 26,100 to 26,900/s, 178 to 204 µs |
| The encoding alone, in `BenchmarkReplicatedVote` | 129 allocations, 31.8 KB a vote | 29 allocations, 20.4 KB |
| At most 4 threads instead of 32 | two nodes: p99 16.0 to 16.5 ms, 516 to 526 µs | 13.3 to 13.8 ms, 228 to 254 µs |

The thread limit was the surprise. A burst wakes every idle thread, and they spin. Two threads were too few (p99 14.1 to
16.2 ms, even with rare collections).

## What did not work

- **A map to find equal votes.** Go stores map keys above 128 bytes on the heap, so the encoder became the largest
  allocator. A search of the last 32 distinct votes allocates nothing.
- **Collecting garbage less often.** With 32 threads, `GOGC=800` took 3 ms off the p99 in two of three runs, so a minimum
  heap growth of 24 MiB was added (commit "Limit a signer's threads and collect its small heap less often"). With four threads
  the gain was gone: 12.1 to 12.7 ms against 12.2 to 14.2, and no better without delay. It cost 18 MiB and was removed.
  At saturation `GOGC=400` gives 28,400 to 34,400/s instead of 26,100 to 26,900, but takes 160 to 170 MiB.
- **Asking only the nearest key holder** (the `nearest-` rows). It halves messages and signatures: saturation rises from
  30,000 to 33,500/s to 44,600 to 53,200, and the p99 falls from 12.1 to 12.7 ms to 10.8 to 11.7. A node would then need a
  timeout to notice a frozen replica, and failover would be an event again. 600 keys need about 1,300 signatures a
  second, so the throughput would buy nothing. Nodes keep asking both.

In the last profile of a saturated key holder, system calls take 27% and ed25519 25%. Allocation and collection, at about
17%, are the largest part that is ours.
