# Migrating 600 keys on a live chain

## Problem

`migration-600.json` took 24 s in one run, with a replica of 568 MiB, and did not finish in another. It passed both times, because it
checked only liveness. Sixty keys take three blocks. In a third run the network did not even start: after three minutes it was at
height 0, and its 1,200 nodes had logged 28,101 lost or failed connections to the replicas.

All figures here are from the shared 32-core machine, and are single runs unless several are listed. The profiles are of a variant
that never starts the standbys, which the scenario kills at time 0 anyway.

## What the profiles showed

We suspected work that is quadratic in the keys. There is little of it. The host is saturated by the votes of 600 validators (0.6
blocks a second), and the kernel gives a replica that serves 600 nodes the same share as one node: 0.25 to 0.29 of a core. Every
second of a replica's CPU therefore costs four, and each retry on a fixed timer adds load exactly when the replica is slow. In the first
profile the claims never began: after 22 s the target had stored 447 of the 600 keys.

| Cause | Change | Its own effect |
|---|---|---|
| The target closed the connection of a node whose key had not arrived, and 600 nodes redialed | It answers with an error and keeps the connection | Handshake CPU of a target replica: 3.43 s and rising, to 0.68 s. The import ends |
| Every repeated request carried all its certificates, 52 kB at 600 validators | They are repeated only when the replica asks, and it asks three more nodes every 100 ms | Bytes that a source replica allocated for received frames: 160 MB in 28 s, to 26 MB in 36 s |
| A fenced key repeats its Join at every heartbeat, and each reply repeated two claims | The keys take turns over two seconds; a reply omits claims that the request has named | 600 to 76 Joins per heartbeat and peer. Their JSON had taken 1.4 of the target's 7.9 CPU-s; the import was no faster (17.1 s, 17.7 s) |
| Each node verified the three signatures of every claim singly | Two signatures, one batch per block, each signer decompressed once | 600 claims of two signatures: 63 to 73 ms, to 20 ms (`BenchmarkCheckClaims`) |
| Seven calls before the first step, and a poll every 100 ms, read 2.7 MB of statuses from each replica | A request names the keys that it needs. A poll reads 16, and all only if one of those can advance | 37 times fewer bytes per idle poll |
| Nodes sent every vote to the cluster that must refuse it | They ask only the cluster that the claim names, or one that is unfenced | Up to 2,400 requests a block fewer; no measurable gain in time |

With the first five, the migration took 26.8 s: 17.7 s until the keys were on the target, 3.6 s to sign and submit the claims, and
5.5 s for three blocks. The largest replica had 150 MiB.

An unsaturated host shows none of this. At 200 keys on 14 cores, two runs each took 4.2 and 4.3 s with none of the changes, and 4.1
and 4.2 s with all (71 to 72 MiB against 67 to 68). Leaving out one at a time gave 3.7 to 4.5 s, and 4.9 s without the change to the
Joins. At 60 keys, three alternated runs took 2.0, 2.1 and 3.1 s before, and 3.0, 3.0 and 3.1 s after. That time moves in whole blocks,
and we did not establish whether the difference is more than the phase of the first block.

## The start: a congestion collapse

To reproduce it alone, 1,200 dialers ran against one replica that was throttled with SIGSTOP and SIGCONT.

| Replica's CPU | Before | 16 handshakes at a time, refusal after 2.5 s, random backoff |
|---|---|---|
| 0.1 core | At most 179 connected, and none from 15 s on; 12,926 dials in 46 s | All connected after 35 s; 3,542 dials, no connection lost |
| 0.05 core | None connected; 27,063 dials | 54 connected; 10,467 dials |

The replica computed all handshakes at once, so each ended after its client had left, and the heartbeats of open connections waited
behind them. At 0.05 core it still fails, probably because sockets age in the kernel's backlog, where the replica cannot time them. A
backoff after two handshake timeouts in a row did not change that (29 connected), and was dropped.

With that fix the full network got through its halt proof and its first claims, but its nodes lost 3,804 connections to the silence
timeout, and `signer status` never had an answer within its 3 s. The silence timeout now adds twice the last heartbeat's round trip
(314 connections lost), and the wait for a ready cluster doubles its timeout up to 12 s.

## Result

The whole scenario then started in 100 s and passed. The migration took 26.5 s, and the largest replica, over the start with 1,200
nodes too, had 314 MiB. That is far from three blocks and 100 MiB.

**The start is not reliable.** That was the only pass. At `7806b20` the network was still at height 0 when its three minutes ended, and
with `--cpu-priorities` when we stopped it after 150 s. In the first of these, two replicas needed 100 s to connect to each other, and
the halt proofs took 140 s instead of 50. A peer's handshake waits in the same queue as those of the nodes, and backs off as they do.
We did not separate the machine's other load from the commits in between.

With the machine to itself, `c5a696b` started in 70 s, migrated in 20.0 s and missed no block. On 24 of its cores it did not start. Commit `142c050` tried three
remedies together: a handshake queue of their own for peers, a first silence timeout that follows the handshake's duration, and no repeat of a hello, report or read
that is still unanswered. With 32 cores it started in 81 s and migrated in 19.6 s. With 24 it did not start either, and lost 3,498 connections to silence against
3,306. One run each; it was removed. In a profile 25 s into the start, a replica spent 21% on handshakes, 18% on JSON, 13% on writes and 18% on garbage collection,
so no one retry seems to be the cause.

Half of the time is the scheduler's share. In an experiment that gave each replica its own session, and so its own scheduler group,
the migration took 13.1 s (4.2 s for the import) instead of 26.8 s. That changes the test bed and not the product, so it is no gain.

Twenty keys were left out of the commit of the block that carried the claims. That block took 2.5 s, since all 600 nodes verify the
claims on the same cores, and the next proposer did not wait for the slowest. Spreading the claims over several blocks was not tried.
Nor was a binary encoding of statuses and Joins, whose JSON is a sixth to a third of the target's CPU, or a backoff of the hello
that a node repeats every 500 ms while the target lacks its key.

## Found on the way

- Some nodes reported that slow block as a halt, so the command began to retire their keys, and one key missed its precommit. The
  command now retires no key within 5 s of a new height that it has seen. On a chain that is already halted it does not wait.
- A replica decrypted its keys one after another at its start. In parallel, with 3,000 keys and a passphrase, three alternated starts took
  2.4, 1.8 and 2.2 s instead of 2.6, 3.0 and 3.0.
- The report now lists every migration, and a `migrated` window fails unless one finishes in it. Failing every unfinished migration
  would not do: many scenarios interrupt one on purpose. `migration-600.json` now lasts 60 s, so that the check has a margin.

## The start, with back-off

A node whose handshake timed out redialed after 10 ms, because only a refusal made it wait. In one run on a shared host, no primary connected to
either key holder in three minutes: the replicas computed handshakes that had been abandoned. Each timeout now triples the next, up to 45 s, and
hellos, reports, reads and votes repeat at growing intervals. In the next run each replica had logged 305 to 511 connections of the 1,200 after
about 100 s. The changes were not measured apart, and that run was stopped before the chain started.

The nodes then held 168,000 sockets and opened 4,600 a second, which left a replica about a twentieth of a core.

Back-off was not enough. On 9915773, on an idle machine with 32 cores, `haltsafe scenario run scenarios/migration-600.json` was at height 0 after
three minutes in three runs of three, with about 30 cores busy and no key unfenced. 229d78f was not rerun there, so a regression is possible but
not shown. The profile, which cleared the dialer, and the remedies are in [recovery-storms.md](recovery-storms.md).
