# CPU time per node and block on the mesh

## Problem

`jisoo.json` runs 260 nodes and 143 signers on 32 cores, which leaves each node 123 ms a second. On the mesh a node took 96 ms per block, so a failover
saturated the host, and [the chain collapsed](mesh-real-processes.md). The goal is 70 ms. **The changes below do not reach it.**

## Profile

`perf record -a -g` over the whole host for 10 s, in ms per node and second. Each sample counts in the first row that matches it. One run per column.

| | Before, 5 to 15 s; host at 84% | After, 20 to 30 s; host at 99% with other programs | Collapsed to 0.3 blocks/s |
|---|---|---|---|
| Page faults | 11.1 | 0.6 | 3.6 |
| Signatures of transactions | 19.9 | 19.3 | 2.9 |
| Signatures of votes and statements; of batches | 7.4; 2.3 | 6.6; 2.7 | 6.5; 5.2 |
| Sockets, TLS and the link emulator | 11.5 | 11.1 | 12.6 |
| The runtime's scheduler; its monitor thread | 7.7; 3.4 | 8.0; 3.9 | 11.3; 2.9 |
| The loop: batches; votes; the rest | 3.9; 2.2; 5.5 | 4.6; 2.0; 5.6 | 4.3; 1.5; 9.0 |
| Execution; store; pool | 4.8; 4.6; 3.1 | 3.7; 3.6; 2.7 | 1.0; 2.6; 3.1 |
| Garbage collection | 3.1 | 2.8 | 2.2 |
| RPC and the origin's log | 3.3 | 4.5 | 8.7 |
| Signers; the load generator; the rest | 3.3; 1.5; 4.3 | 3.2; 1.7; 4.2 | 1.8; 3.3; 4.2 |
| **Total** | **103.0** | **90.8** | **86.7** |

The first two columns do not show the gains. Equal work is slower on a fuller host: a signature in a batch of 3,000 took 4.4 to 7.8 µs within one hour.
And a node that has more CPU time slows down less, so it spends part of each gain on latency. The second run had a p99 of 2.1 s for a transfer, and 0.57 s for its acceptance.

**A slow chain costs as much per second as a healthy one.** Blocks are a tenth of it. Packets, batch signatures, statements and resubmissions are the rest.
In that run, other programs took a quarter of the host, and shared its disk.

A restart costs a node about 520 ms more than running does: 180 to replay 38 blocks, 60 to load, 110 to catch up, 55 for page faults and 50 for collections.
Almost half of it falls into its first second, so 60 returning nodes ask for 14 cores then. Handshakes are 20 ms. (42 nodes, ten restarts.)

## Wrong guesses

- **Dials and handshakes continue after the start.** They do not. The goroutine that dialed a connection also reads it, and those reads were the 5%.
- **Page faults are a steady cost.** They end after 20 s, when the heap has reached 66 MB, of which 33 are live.
- **A block is written twice.** It is written once.
- **Bytes are hashed too often.** All SHA-256 is 5 ms. Only the IDs of stream entries, 0.5 ms, are not needed by a format or a signature.

## Changes

| Change | Its own gain | Measured by |
|---|---|---|
| A node verifies transactions when a block needs them, unless 4,096 wait or it proposes soon | A signature takes 4.4 µs in a batch of 3,000, and 6.9 in one of 600. With 42 nodes only 19.0 to 17.7 ms, since the slowdown had already enlarged batches | Fastest of ten calls; one profile each |
| Up to 64 votes use Straus's method, with 24 multiples of each key | For 4, 8, 16, 32 and 64 votes: 17, 15, 14, 11 and 14 µs each, from 42, 30, 21, 15 and 15. With 42 nodes, 2.3 to 1.7 ms | The same |
| Execution prefetches the accounts of 32 transactions | 4.1 to 3.5 ms | One profile each of 42 nodes |
| An own precommit goes to eight peers, and to all only if it is late or no feed echoes it | Own votes take 23 packets a second instead of 36, of 170. About 2 ms | Virtual time, 260 nodes |
| Short messages skip the count of their elements; a key's multiples are prefetched; index files are sized up front | At most 0.5, 0.9 and 0.4 ms | Their share of the earlier profile. Not timed alone |

At 10,000 tx/s on small virtual machines, the later verification left a p99 of 2.39 s for a transfer, with the median and busiest core at 72 and 87% (`peak.json`
without faults, one run). Earlier runs had 2.4 to 2.7 s, and 72 and 92%. No charge of virtual time was lowered.

The broadcast of precommits had been chosen [against withholders](vote-flood.md). With 55 of 99 nodes withholding, the new rule held 1.00 blocks/s and the worst key
at 100% (virtual time, the links of `jisoo-internet.json`, 200 tx/s, one run). It was not repeated with 172 of 260.

## Tried and not kept

One profile each of 42 nodes on eight busy cores, where totals vary by 5%.

| Option | Result |
|---|---|
| Huge pages for the heap | No row fell, and page faults rose from 0.6 to 3.9 ms |
| Dropping committed blocks from the page cache (`2dd10085`) | The write of a block fell from 2.2 to 1.0 ms with 260 nodes. But replay and catch-up then read from the disk, during a failover |
| One thread per node | The scheduler fell from 8.9 to 5.4 ms. A vote would wait for a block's signatures, and one-core machines run two threads for that reason |
| A reader runs the idle loop itself, which saves a wake-up | No visible gain: 10.8 ms of scheduling, with more requests |
| Single signatures through Straus's method, with a weight of 1 | 30 µs, against 38 for the library with two more square roots. So they stay with the library |
| The library's non-adjacent form | 2.3 µs per vote, so the recoding is ours |

## Roofline

| Part | Least | Now, ms |
|---|---|---|
| 3,000 signatures: 28 point additions of 7 multiplications at 11 ns, SHA-512, and the hint | 10 | 13 to 19 |
| 270 votes, 50 batches and the signers' proofs | 5 | 11 |
| Hashes that formats need, execution and the write of a block | 9 | 13 |
| 160 packets at 60 µs, for the send, the receive and two wake-ups in this virtual machine | 10 | 27 |
| The rest | 10 | 21 |

So about 45 ms is the floor of this design, and no single row closes the gap to 70. A packet costs 170 µs, mostly in cold caches and 1,000 context switches a second.
Each flush of a file makes the runtime's monitor thread poll 58 times, and a node flushes six times a second.

What remains trades latency for packets. Of 160 a second, 55 carry batches, 53 votes, 36 submissions and replies, and 13 statuses. Sealing every 300 ms
would save about 4 ms, and add 100 ms to the p99. The slowdown already makes that trade when CPU time is short.

## Fewer packets in a slowdown

91 real nodes on eight shared cores, with a counter of the message that causes each packet. Collapsed, at a slowdown of 3, a node sent about 125 packets a second:
42 with batches, 40 with votes, 20 with statements, 8 with submissions and replies, and 6 with subscriptions. The active lanes had risen from 8 to between 11 and 17,
since the wait for a core looks like packet loss. So the slowdown doubled the seal period and saved almost no batch.

Virtual time, 91 nodes with the links and load of `jisoo.json`, server costs, a forced slowdown of 3, 18 s without faults. One run per row, and each includes those above it.

| Change | Its own gain, packets per node and second | Its cost |
|---|---|---|
| Half as many active lanes, each with two shares, at the same seal period | Batches: 41 to 31 | None seen. A burst can reach twice the rate limit for half a second, and the saved credit grows with it |
| A lane saves credit for 600 ms then. With 300 it could not fill a seal period of 400, and origins spilled into idle lanes | Batches: 31 to 28 | Measured in one run with the next row |
| Own votes go to half as many peers | Own votes: 32 to 19 | The median commit latency rose from 140 to 150 ms |
| Submissions every 300 ms instead of 200 | Submissions and replies: 26 to 18 | The median acceptance rose from 196 to 285 ms, and the median transfer from 1,129 to 1,204 |

Together that is 133 packets before and 99 after, in the last 10 s. Over the whole run, with its start and the signers, writes fell from 136 to 114 a second.
Charged CPU time fell only from 68.3 to 65.5 ms. Real processes were not compared: other programs changed the pace of nearly equal builds between 0.33 and 0.75 blocks/s.

With the links of `jisoo-internet.json` and a kill of all primaries, the last row held the pace with a p99 of 2.0 s
for a transfer. With 44 small validators of 70 withholding, the worst key signed every block, and the p99 was 3.1 s. A node without a slowdown behaves as before.

| Tried and not kept | Result |
|---|---|
| Half as many lanes without a slowdown too | Batches fell from 53 to 38, but submissions and replies rose from 38 to 55. We infer that a smaller choice of owners lengthens their paths |
| Votes that meet no threshold wait 120 ms instead of 60 | Forwarded votes fell from 22 to 21 packets, and the median commit latency rose from 150 to 262 ms. The number of hops sets the number of flushes |
| The spacing of batches grows fourfold, within the same longest seal period | The lanes' test sealed half of its normal batches, which the doubled period gives too. At 3,000 tx/s the period is at its limit already |
| A file flush releases its thread through `runtime.entersyscallblock`, so that the monitor thread sleeps | 437 to 534 µs and 13 to 15 context switches per flush of 1 ms, against 512 to 549 and 15. Too little for a link to the runtime's internals |

Not built: batches of several lanes in one packet, which needs common parents and a wait at each hop, and aligned timers. Heartbeats of idle lanes are now 10 of the 27 batches.

## One thread, and cheaper signatures

A quiet machine with 32 cores ran the first 28 s of `jisoo.json` without faults, on tmpfs. CPU time is per node and block from 10 s on. One run per row.
Other tenants of its host moved equal builds by up to 10 ms, so a smaller difference between two rows proves nothing.

| Variant of `55ffb2a6` | CPU, ms | Writes | Host, % | Transfer p50; p99, s | Commit p50, ms |
|---|---|---|---|---|---|
| Unchanged. The machine was disturbed, and made 0.89 blocks/s | 129 | 130 | 98 | 3.3; 5.4 | 563 |
| A slowdown fixed at 0 | 116 | 206 | 98 | 1.4; 2.3 | 411 |
| A slowdown fixed at 1 | 106 | 110 | 91 | 1.4; 2.2 | 402 |
| Without four late commits that shed packets | 103 | 131 | 87 | 1.3; 2.0 | 326 |
| `GOGC=250`. Collection fell from 3.1 to 1.3 ms, but the heaps were still growing | 104 | 110 | 87 | 1.4; 2.2 | 399 |
| **`GOMAXPROCS=1`** | 88 | 112 | 75 | 1.4; 2.2 | 408 |

So this host always runs in a slowdown. The four commits (`5d1fd49e`, `93626b10`, `ff408c67` and `e6df9821`) save 20 packets, and may cost 75 ms of commit latency.
Their effect on CPU time is within the noise, and they were not compared in a failover. They stay.

We had rejected a single thread for a gain of 3.5 ms, measured on busy cores. With idle cores it is 6 to 19. The runtime wakes its second thread whenever a
goroutine becomes ready, and that thread mostly finds nothing, or moves the goroutine to a cold cache. Context switches fell from 1,400 to 970 a second, the
scheduler with its wake-ups from 11.7 to 5.1 ms, and most other rows by a tenth, since fewer hardware threads shared a core.

A node with one processor now has a second thread only while it uses over 40% of it, or works at a low priority. That keeps
[the protection from RPC load](rpc-beside-consensus.md). A busy one-core machine therefore gains nothing from this change.

| Change | Its own gain | Measured by |
|---|---|---|
| Weighted scalars are summed without reduction, a running sum is prepared once for two additions, and doublings have their own formula | 6% of a batch of 3,000 | One profile of the benchmark each |
| Batches and acknowledgements are verified with the key's multiples, and a weight of 1 | 25 µs instead of 31 | Fastest of 20 runs |
| Only a key's first signature in a batch solves its hint | 3% of the multiplications | Counted, not timed |
| The pool's own hash table, which prefetches | The pool fell from 5.9 to 4.4 ms, while the total fell by 9% | One profile each of 21 nodes |
| The count of a message's elements needs no reflection | At most 0.5 ms | Its share of a profile |

| Tried or estimated, and not kept | Result |
|---|---|
| Assembly for AVX-512 IFMA | An estimated 15 to 19 ms, and the only option that reaches 70. The system is written in Go |
| A field multiplication in Go, which could be fused with additions | 11.0 ns against the library's 9.6, on a busy core |
| Affine additions with a shared inversion; sparse weights | Estimated at 10% and 3% of a batch, after their overhead. Both add special cases to code that decides the state |
| A timer slack of 0.5 ms, so that the monitor thread polls less | That thread fell from 3.3 to 2.3 ms. A process cannot set it for that thread if it links C code, and it uses half of the slowdown's tolerance |
| Coalescing the loop's timers | Not built. Only 35 of its 185 wake-ups a second are for timers (32 nodes) |
| Halving only the eight recipients of an own vote in a slowdown, and not those for its power | Commit p50 of 292 ms against 295, for 111 writes against 108 (virtual time, 260 nodes, 200 tx/s) |
| Two feeds in a slowdown | Not built. An estimated 3 ms, but both feeds of one node in twenty would fail with the operator's site |
| One write of the origin's log for each submission period | Not built. It would save about 5 of 12 flushes a second, or 1 ms |
| Forwarding no prevotes of light validators | Not built. An estimated 2 ms, and a slower quorum whenever heavy validators fail |

### Result

With all changes above, on a slower host of the same kind. Counters added about 1 ms. One run per row, from 10 s on, and the worst key signed every block.

| Threads | Storage | Faults | Blocks/s | CPU, ms | Transfer p99, s | Refused; unanswered |
|---|---|---|---|---|---|---|
| One | tmpfs | None | 1.06; 1.00 (two runs) | 98; 91 | 2.8; 2.3 | 0; 0 |
| One | Disk | None | 1.00 | 98 | 2.6 | 0; 0 |
| Two | Disk | None | 1.00 | 104 | 3.3 | 17; 0 |
| One | Disk | All primaries killed for 8 s, in 40 s | 1.00 | 98 | 3.9 | 6; 635 |
| Two | Disk | The same | 0.87 | 117 | 4.5 | 88; 1,434 |

An earlier host gave 85 to 96 ms without the pool's table, and 114 in one heavily disturbed run. **So the goal of 70 ms is missed, and 88 is met only on a fast host
without faults.** The slowdown stays near 2.85, although the host is 75 to 88% busy: all nodes verify and execute a block at the same time. Fixed at 0, it costs 101 ms for a p99 of 1.9 s.

In each second a node verifies one batch of 2,930 transactions (23 ms), 276 votes in 12 batches and 37 single signatures (11 ms, with the signers). It sends 37 packets of
forwarded votes, 29 batches, 15 submissions and replies, 12 own votes, 5 statuses and 7 others. Those packets cost about 20 ms, and SHA-256 5. No other part exceeds 4 ms.

## The monitor thread, huge pages and the page cache

A whole `jisoo.json` took 93.5 ms with `3569047f`, and the goal was 88. Signatures were 26% of its profile, and packets with their wake-ups 20%. Two costs had no
row of their own above: the runtime's monitor thread (5.6%), and cache misses everywhere. A send on a channel took 1 µs. A random read in this virtual machine
takes 380 to 410 ns with small pages, and 230 to 280 with huge ones.

### Comparing within one run

Whole runs of equal builds differ by 5 to 10 ms, which had hidden both gains. So each node of one run now drew each change at random, and a regression over the
260 nodes gave each change's own effect. It pools five or six runs, each with another draw, of the first 32 s of `jisoo.json` without faults on a quiet machine
with 32 cores. CPU time is from 15 to 29 s, per node and second, with a standard error of 0.3 ms. The method misses what a change does to other nodes.

| Change | CPU, ms | Until 15 s, in all, ms | Memory, MiB | Verdict |
|---|---|---|---|---|
| A timer slack of 2 ms for the monitor thread | -5.1 | -110 | 0 | Kept |
| 5 ms instead of 2 | -1.8 | -44 | 0 | 3 ms, which was not measured alone |
| Huge pages for the heap | -4.5 | -179 | +4 | Kept |
| Profile-guided optimization, from a profile of 36 nodes | +1.3 | +11 | +4 | No. Signatures fell by 0.6 ms, but allocation rose by 1.3 and collection by 0.7. It adds about 45 s to a build on 32 cores |
| `GOGC=200` | +0.1 | -47 | +36 | No. Collection fell by 1.5 ms, and page faults rose by 1.9, or by 8 on a fresh machine |
| A heap that grows by at least 56 MiB between collections, with huge pages | 0.0 | -80 | +13 | No |
| Weights of 17 signed digits among 128 bits for votes, and 64 multiples of each key | +0.3, with the next row | +6 | +4 | No. Votes and batches fell by 0.65 ms, and transactions rose by 0.96 for no cause that we found |
| The link emulator reuses its last buffer first, and allocates less | -0.2 in its own row | | | Kept |

**The monitor thread.** Each file operation resets its sleep to 20 µs, for 58 polls. With a slack it mostly finds the process idle after one sleep, and stops.
It also takes the processor from a blocked call that much later, so a flush can hold up a node with one thread for 3 ms. At 5 ms, the 200 flushes a second that two
logs allow could block a node without its reaching the 40% that add a second thread. Only a node with one processor does this, and no signer.

| Way to give only that thread a slack | Result |
|---|---|
| Write `/proc/TID/timerslack_ns` | Needs `CAP_SYS_NICE` |
| `syscall.AllThreadsSyscall`, and inheritance from a localnet's supervisor (`3bfc178f`) | Withdrawn. A build with cgo gained only in a localnet |
| **Set it, and execute the program again** | Every build, for 14 ms at a start. The other threads return to the default when they run the thread adapter |
| `SCHED_BATCH` instead of a slack | No gain: 5.4 ms against 4.8 (36 nodes, one run each) |
| File operations through `io_uring`, or a thread outside the scheduler | Not built. Logs and reads would still reset the thread, and durability would depend on new code |

**Huge pages** had been tried above without a gain. We infer that 42 nodes on eight cores could not show 5%, and did not find why page faults rose then. The node
now advises the addresses of its first 512 MiB before it uses them. It needs transparent huge pages set to `madvise`; with `always` it had them already.
A fault can make the kernel compact memory. We did not measure a machine whose memory is fragmented.

**The page cache.** Evicting each block at once had been withdrawn, because returning nodes then read from the disk. A segment now leaves 32 blocks after its last one.
On a fresh virtual machine, the store took 4.5 ms at 30 s, before the first eviction, and 1.7 and 1.9 ms at 90 and 140 s (one run). A machine that has used its memory before gains
nothing. The scrub after a restart now reads older blocks from the disk, which is what it is meant to check.

**Buckets.** A bucket of the multiscalar multiplication had 129 bytes, so its limbs crossed cache lines, and all were cleared for each window. Separate flags save 3.3% of a sum
for 2,930 signatures (median of 120 alternations in one process), or about 0.5 ms.

| Tried or estimated, and not kept | Result |
|---|---|
| Contiguous points; skipping empty buckets; narrower windows for the keys | Each under 1% of a sum |
| One function for a whole point addition; its sums in Go | 1.3%; another 1% |
| Two square roots interleaved | A squaring takes 8.5 ns instead of 9.7, or 0.2 ms |
| Affine additions with a shared inversion | By the count of instructions 6% of a sum, after conversions and sorting |
| A hint for each two forwarded votes | Not built. An estimated 1.4 ms, for a quarter more bytes of votes |
| The third feed sends only every 250 ms | Not built. An estimated 2 ms, and a delay of votes whenever the other two fail |
| Idle lanes seal every 4 s instead of 2 | Not built. An estimated 1 ms, and origins would choose a dead lane for longer |
| The origin writes its log once for each submission | Not built. An estimated 0.8 ms |

### Result

`jisoo.json` on a quiet machine with 32 cores, alternated, in this order. The new build also has concurrent changes to other components. The worst key signed every block.

| Run | Build | CPU, ms | Blocks/s | Host, % | Transfer p99, s | Refused; unanswered | Largest node, MiB |
|---|---|---|---|---|---|---|---|
| All 180 s, the machine's first run | New | 95.2 | 0.97 | 80 | 4.5 | 4,315; 911 | 196 |
| All 180 s | `3569047f` | 94.0 | 0.99 | 80 | 3.5 | 2,357; 1,200 | 174 |
| The first 39 s, with the kill of all primaries | New | 81.0 | 1.03 | 71 | 2.4 | 5; 383 | 151 |
| | `3569047f` | 87.6 | 1.00 | 75 | 2.7 | 83; 376 | 145 |
| | New | 80.7 | 1.00 | 69 | 2.4 | 213; 678 | 153 |
| | `3569047f` | 92.2 | 1.00 | 79 | 2.9 | 184; 624 | 148 |

So equal conditions show a gain of 7 to 11 ms, but **no whole run has shown 88 ms.** In the first row, the machine's processors waited 242 s for those of its host, against 12 s in
the second and under 1 s in the others. That run also touched all of its memory for the first time. An earlier first run, with a slack of 2 ms and two changes that were not kept, waited 60 s,
and took 92.4 ms at 0.99 blocks/s. We have no whole run of the new build on a used machine, and none of the old build on a fresh one. Each return of 60 nodes adds 10 to 25 ms for 10 to 20 s.

What remains, in ms per node and second on such a machine: signatures of transactions 23, and of votes and batches 8; packets and wake-ups 17; execution, store and pool 10; the
loop 13; signers 5; RPC and the origin's log 5; collection and the monitor thread 4. No option above saves more than a tenth of the signatures, and fewer packets cost latency.
