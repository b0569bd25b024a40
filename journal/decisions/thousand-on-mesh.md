# A thousand validators on the mesh

## Problem

At 1,060 nodes the mesh had run only at 300 tx/s, and then made two commits in the 10 s after a return. A halt raised a node's bytes by half. Route announcements
took 20 to 60 packets a second after a kill, and a slow block started rounds of statements that slowed the next.

All figures are from virtual time at small-machine costs, on a saturated host, **one run each** unless stated. A temporary patch counted the bytes of each kind of
message, and charged each packet to the message that made it leave. Those counts are means over the nodes.

## Roofline

One node of `thousand-internet.json` on a live chain, at 3,000 tx/s.

| Work per second | Least, % of the core | Measured at the median node, % |
|---|---|---|
| 1,700 vote signatures at 37 µs | 6.3 | 6 to 7 |
| 3,000 transaction signatures at 17 µs | 5.1 | 4 to 5 |
| Packets at 70 µs. One copy of the batches (570 kB) and votes (109 kB) takes 1,400, in and out, with acknowledgements | 9.9 | 18 to 22 |
| Socket calls, execution, hashes, storage and the rest | About 4 | 11 to 12 |
| **Total** | **25** | **40 to 45**; the busiest 60 to 70 |

Votes are the only live traffic that grows with the validators: 90 kB/s at 300, 160 at 500 and 330 at 1,000, since each arrives three times. One copy would save
about 3% of the core, so we left [that choice](vote-flood.md) alone. The busiest nodes forward more, and run on machines up to twice as slow as the fastest.

We had expected the live chain to be the problem. It was not: it kept its pace before any change to it. The costs were all in halts and returns.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| A route that grows is held down for 4 s, and only a new route gets a packet | 20 of 60 nodes die, in `TestDeadNodesCostNoPacketsAndFewAnnouncements` | 15 announcements per dead node and link; 17% more packets | At most 4; at most 5% |
| The same | Packets a second that routes cause, 5 to 15 s after a return | 20 to 29 at 318 nodes | Under 2 at 260 |
| The hold-down lasts until no peer's route has grown for 4 s. A fixed one ended before a withdrawal had crossed 1,060 nodes, and dead routes came back: up to 41 packets a second | That test with 30 of 90 nodes, and a status every 2 s | 7.5 announcements; 107% more packets | 2.4; 3% |
| Beacons join any packet, and fill up to 40 a second | Packets a second that beacons cause in a halt | 37 | 2 to 6 |
| Own statements and waves leave at once for 8 peers, not all | Packets that they cause per round | 26 | 16 |
| Both | `BenchmarkHalt`: writes a second; highest age, s | 143; 1.97 | 80 to 116; 2.00 to 2.22, four seeds |
| A list of statements has equal roots once | Forwarded statements of 710 nodes, kB/s | 208 to 353 | 163 to 196 |
| No wave during a catch-up | Rounds that a lagging node starts | One a second | One for each stated height that it reaches |
| The collector waits while requests keep arriving | 350 nodes return: keys that are unfenced after 4 s | 31, and no more after 4.7 s | Over half, and 349 after 5.2 s |
| Statements are indexed by validator | Share of the host's CPU time | 5% | Not measured alone |
| A halt's bundles, challenges and waves are freed; journals share compressors; virtual processes share large payloads | Live heap at the first blocks of 1,060 nodes | 32.8 GiB | 22.8 |
| A flooding peer is charged by size, and double on a live chain | `flood-on-live-chain.json`: more bytes sent; received | 24%; 22% | 11 to 25%; 17 to 26%, three seeds |

The last row is within the noise. Its purpose is that a peer could send 60 broadcasts of 512 KiB a second. The flood's cost is now the two seconds until all
peers have banned the flooders, and then their dials.

The runs of 1,060 nodes also differ by other changes of that hour. A halt of them sent 1,090 to 1,630 kB/s before these changes and [the end of repeated transactions](pool-on-lanes.md), against 950 on the live chain.
After them it sends 1,110 to 1,320 for 3 s, and then 910 to 1,020. So **a halt still exceeds the live chain for 3 s, by up to 40%**: clients of the dead nodes submit
elsewhere, and each link gets the identities of all validators for the first time.

## What failed

| Attempt | Result in `BenchmarkHalt` |
|---|---|
| No beacons but those of statuses | Statements became 3.3 s old, above the gate's 2.5. Nodes then started more waves, and sent 55% more bytes |
| On that, own statements only to subscribers | 4.0 s. The own statement had been what flushed the waves |
| Beacons only in other packets | 2.3 s |

The chosen fan-out has a cost. The slowest statement of the first round is now older than the gate allows, so all 200 are recent after 1.3 to 1.6 s, not 0.4.
Only a bare quorum needs the slowest.

## The distance-vector table stays

Statements would give every node a reverse path to every other, and a flood could replace a missing one. That would delete about 200 lines. But a live chain sends no
statements, so its paths decay, and claims and the monitor's polls would become floods. Their budget on a live chain is one in 4 s per validator, while a dashboard
polls up to 60 keys every 2 s. The table now costs 10 kB per new connection at 1,000 validators, and no packets while nothing changes.

## Results

These two shortened runs precede the last change of the hold-down. [Whole runs](#whole-runs) followed.

- **350 return.** Half of the keys are unfenced after 3.4 s and all but one after 5.2. Two burned rounds end at 5.5 s, and the third commits at 7.2. The returned
  nodes then fetch blocks of 4 MiB, whose transactions they lack. We stopped the run after the fourth commit, when the host had no memory left.
- **27% dark fails its check,** with 14 blocks in 16 s. The first two heights took 2.3 and 1.9 s, since their proposers waited for the precommits of the dead. After
  them a height took 0.95 s, although the chain was behind its schedule: a quorum then needs the slowest region. No dark proposer had a turn in those 14 heights.
  Each would add a round, so we estimate about 0.85 blocks/s for a long run. With 150 validators, that window held 1.00.
- **Exactly 667** resume after 4.6 s, with no later gap above 3.8 s.
- **`seventy-return-internet.json`,** shortened: when 70 restored validators return, the first commit follows after 4.0 s and the fourth after 6.4.
  When the restored operator does, they take 3.8 and 6.8 s. We did not run it on real processes.

## A bare quorum on slow links

`bare-quorum-slow-links.json` still resumes after 20.7 and 28.1 s (two runs), against a goal of 15. Its round trips are 1.2 s, also to the signers.

| Step | s |
|---|---|
| A wiped node connects and catches up, and statements open the gate for the block in flight | 4 to 6 |
| The halt proof, of which 2 s pass before the chain stops counting as live | 6.5 |
| Two burned rounds, and up to two more until the lock proof | 4.7 to 10 |
| The round that commits | 5.3 |

Each round needs the proof that the one before it has ended, so only another rule of the signer could come near 15 s. We changed none.

In one of ten seeds, a standby did not report that scenario's halt in time. It had fetched its last block for 3.1 s, and counted the halt from then. It now counts from
the decision: `TestSlowFetchOfLastBlockDoesNotPostponeHaltReport`.

## Whole runs

No run of the whole scenario had finished, for lack of memory. A temporary patch now also sampled each node's charges by call stack, once a second.

### The heap in a halt is the backlog

We had suspected a leak. The largest part is the pool: 17 s without a block are 51,000 transactions of about 290 bytes of bookkeeping each, or 15 MB on a real node.
The pool bounds that, so it is no fault of the product. Times 1,060 it is 13 GiB of 45. No other allocation site has over 3.2.

| Change or option | Live heap | Wall seconds per virtual second, live chain |
|---|---|---|
| Before | 28.3 GiB after 10 s, and 49 in an earlier return | 16.5 to 18.1, beside another run |
| Processes share complete blocks, decoded batches, and their hashes | 24.9 after 10 s, and 45.8 at most | 9.3 to 12.6, alone. So the gain in time is not isolated |
| Not built: move the fields of external applications out of a pool's item | About 2 less, by its size | |
| Not built: share the challenges and evidence that signers have decoded | About 3 less, by the profile | |

Neither of the last two would reach 30 GiB. After the return, garbage collection takes most of the time if `GOMEMLIMIT` is near the live heap.
On a live chain the host's profile is flat, and about five of seven cores are busy. The largest serial part is the runtime's scan of all timers, with 5% of the wall time.

### What fills the busiest core

| Phase | Median; busiest, % | The busiest node |
|---|---|---|
| Live | 41; 63 | A lane's owner on a slow machine. It answers 134 submissions a second, each with its own packet |
| Halt | 34; 56 | A node with many children in the lanes |
| First 2 s of the return | 68; 99 | A restarted node. It replays its blocks (12%), and receives 1.2 MB/s of batches and 0.6 of identities |
| Until the first commit | 63; 100 | The collector of the halt proof |
| The backlog's blocks | 76; 100 | A restarted node, which fetches and verifies 19,000 transactions per block |

The last row is work that must be done: 51,000 transactions cost the slowest machine about 2.5 s, beside a live load of 55%. Smaller blocks would lower the peak, and make clients wait longer.
The collector had two faults:

| Fault | Fix | Before | After |
|---|---|---|---|
| Busy, it lost its subscribers, and then sent each bundle to all peers | A large broadcast goes to four peers | 3.3 MB/s out | 2.1 to 2.7, much less of a gain than expected |
| It lagged, so its challenge lacked the last polka. Every answer then had that attached, on two paths: 86 MB. It stayed saturated until the run ended, 12 s after the first commit | About 16 attesters attach it, and the collector keeps it for its next challenge. If that still lacks it, all holders do | 4.7 MB/s in | 0.2 to 0.5 |

A sample alone could lose the polka of a single holder, which a lock proof may need. A sample that doubles with each challenge would take up to five more of them at 1,000 validators.

### Runs

[Performance](../../docs/performance.md#1000-validators) has the two that finished, before and after both fixes. Other changes lie between them too. With the fixes, the collector
was no longer the busiest node 4 s after the first commit, and the 20 s after the return had 8 commits instead of 6. Between the two, a run of `2275e776` agreed up to its first commit,
and was then stopped at 60 GiB. We gave up the very first run after 10 s, since it would have exceeded that.

In both whole runs, and at 250 validators, the first block commits in round 3, the next in round 2 and the third in round 1. The proposers' rotation repeats those turns, and nodes distrust a proposer
whose turn has just failed, although a burned round was the cause. We estimate that this costs 1 s in all.

With 27% dark from 3 s on, `19ed8f80` made 1.06 blocks/s for 32 s, so our estimate of 0.85 no longer holds. Two heights at the onset took 2.3 s each. Later ones mostly took 0.8 s,
and 1.2 with a dark proposer. We did not isolate the cause, which is probably that proposers no longer wait for the precommits of dark validators.

## What is left

- **Repair of bundles.** The collector still sends about 20 copies of each. By elimination they are repairs: its status lists a bundle at once, and peers ask for it after 150 ms.
  It could list a large message later. Refusing early requests instead would raise the back-off that a veto's repair shares. We tried neither.
- **Identities.** A link that becomes a feed, or repairs a wave, carries 224 bytes per validator once. That is 65 kB/s in a halt, and up to 300 after a return, or 4% of a core. Naming a
  signer by a hash, and fetching an unknown one, would remove it.
- **Bundles** of 200 kB arrive three times, which is 300 kB/s after a return. A challenge must not be delayed, but a bundle could be announced and fetched.
- **The collector** verifies each request and answer twice and singly, which takes a fifth of its core.
- **Announcements of lanes** cost a packet per peer and lane: 160 a second while the returned owners open theirs.
- **The start** is not charged. In it, the operator's witness receives 226 Mbit/s for 5 s.
