# Emulating links and disks for 403 processes

## Problem

`jisoo.json` runs 260 nodes and 143 signers on 32 cores, with a budget near 0.1 CPU-s per node and block. The emulation
runs inside those processes, so whatever it costs is missing from the chain and shows up in our own CPU figure. It must
also work without root, which rules out `tc netem`, `dm-flakey` and network namespaces. Waking an idle process costs
about 100 µs, so the design counts wake-ups.

Only the timer comparison below was measured. The other alternatives were rejected on a count of wake-ups or on what
they fail to model, and were not built.

## Links

| Option | Extra wake-ups | Verdict |
|---|---|---|
| A proxy process between peers | Two per message, and two more copies of each block | Rejected |
| The receiver holds data until a timestamp in the stream | One per message | Rejected; it also changes the bytes on the wire, so `haltsafe signer status` could not connect |
| The sender queues, with one jitter draw per message | One per message | Rejected: a relay's broadcast to 259 peers is 259 timer expiries |
| The sender queues, with one jitter draw per destination site and 2 ms, and rounded deadlines | One per site and burst | Chosen |

The price is that data in flight dies with a killed sender. That is harsher than a real network, never milder.

Go's timers were too coarse. The runtime sleeps in `epoll_wait`, which counts milliseconds, and the scenarios have a
0.5 ms round trip inside a site. One-byte echoes, 200 per run, three alternated runs, on the shared 32-core machine:

| Round trip | Median of each run |
|---|---|
| No delay | 0.019, 0.016, 0.019 ms |
| 0.5 ms as two `time.Sleep` calls | 2.51, 2.44, 2.39 ms |
| 0.5 ms with a `timerfd` in the network poller | 0.72, 0.70, 0.66 ms |
| 10 ms with the `timerfd` | 10.5, 10.4, 10.3 ms |

With `time.Sleep`, every signature inside a data center would have looked 2 ms slower than the model says.

Faults are not messages. The supervisor and its children share one `memfd`, and each cut or delay is one bit in two
masks per process. A cut of half the network takes effect in all processes with one atomic write, also in those that
are frozen, and looking up a link is a few loads instead of an N×N matrix. The same memory carries each key's last vote
back, so the `prevote` trigger polls 60 words instead of tailing history files.

Each process has its own loopback address, and dials from it. That identifies the peer of an accepted connection without
a preamble, and ends port collisions between localnets. It also made `clone` honest: the copy runs with its original's
unmodified configuration, and the emulation maps the address.

A mistake: when the queue's writes moved to raw system calls, the new send function returned a partial count together
with `EAGAIN`, and the queue discarded the count and sent those bytes twice. The test that pushes 20 MiB through a
receiver that is not reading failed 12 times out of 12. The commit had been pushed before its result was read, and was
fixed in the next one.

## Power loss

Buffering writes in the process until `fsync` is the obvious design, and wrong for `kill`, after which unflushed writes
must survive. Undoing them from a signal handler fails for a frozen process, and forgets what an earlier, killed run
left unflushed: exactly the data that a recovery path may read and wrongly take for durable. So each write first
appends what it replaces to an undo file for that inode, and the supervisor applies the undo files after `SIGKILL`. Only
processes that the timeline can hit pay for it. A `rapid` state machine compares writes, flushes, failing flushes,
kills and power losses with a two-buffer model.

Directory operations are not undone. The storage packages test those with Pebble's `CrashClone`.

A silent restore must bring back inodes and birth times, which no system call sets. The snapshot therefore keeps a hard
link to each original file beside the copy of its content. Restoring links the old inode back and overwrites it, which
works even after a wipe.

## Does the harness see anything?

Eleven scenarios passed on their first run, which is also what a blind harness would report. Reading the runs
instead of their verdicts found three that tested less than they claimed:

- `migration-halted` passed with 0 bundles. The source was still alive when the chain resumed, so the ordinary claim did
  the work. Once the scenario removed the source before the resume, it failed, and exposed that the handover during a
  halt never started.
- In `migration-interrupted`, the migration finished despite the source's power loss, so the later fault hit a cluster
  that had nothing left to do. The scenario now interrupts a second migration, back to the first cluster.
- The probe at 177 s of `jisoo.json` got no answer at all. It decoded the signers' whole histories first, and was
  canceled by the end of the run at 180 s. It now reads them backwards, outlives the run, and reports how many refusals
  and original signatures it received.

Then the opposite experiment. With the high-water mark comparison deleted from the signer, a 14 s run with one probe
reports 64 conflicting signatures. The unmodified binary, run at the same time, answers the same 80 requests to three
replicas with 208 refusals and 32 original signatures.

The first equivocator was one extra peer that voted for a block of its own, and relied on the validator's node for the
other half of the conflict. In 2 of 17 runs nobody was slashed, because there was no conflict: in the run that we
examined, the validator's signer stopped signing as soon as the peer began, as it should when it sees its key vote
without it. The test signer now casts both votes itself, through two peers. The scenarios and the check are unchanged.

The recorder had a gap too. It relied on the node's "caught up" flag to record commits that consensus had not decided,
and that flag can already be false when the last fetched block is applied. The recorder now compares each applied block
with the last decision itself. For signatures the checker closes the same kind of gap: every precommit in a commit must
have its signature in the history.

## A partition test that asked for the impossible

The test of `partition.json` required both sides to report the same halted height. It passed until a busy CI run, where
the sides reported 6 and 7. The cut is triggered by the first node's commit, so the precommits of that block can still be
on their way to the other side, which then has no quorum and no way to learn of it. No protocol can close that gap.

The scenario is unchanged, and its test now allows the last commit, and only that one, to be missing on a node.
`partition-settled.json` has the same cut and windows, but stops 45% of the power from signing for three seconds before
the cut, so that no commit is in flight. Its test requires one height on all 16 nodes.

## Random scenarios

Each generated scenario runs 161 s. The sweeps used machines with two cores, one scenario at a time on each.

| Sweep | Scenarios | Failures |
|---|---|---|
| First | 56 (2.5 hours) | 2. When a migration's source crashed as it gave up the keys, the chain stalled for good: the handover raised the target's mark but not its far-future bound. The earlier migration scenarios all ran below that bound. Now `migration-source-crash.json`. |
| Second, with more kinds of episode | 149 (6.7 hours) | 4. Three were the equivocator above; all 32 runs with an equivocation passed after its rewrite. The fourth is below. |

None had a double signature, a fork or a lost transfer.

Seed 207 kills 70% of the power on `precommit` and returns 30%. With 40% still down, a block commits in round 0: its
precommits were issued before the kill, and the returning nodes read them back from their signers. That is safe, and it
is what the read-back is for, but the `halted` check counts it. The generator and the check are unchanged, so about one
seed in 150 fails this way.
