# Forty seeds of the record of clients

A recorder runs 8 nodes and 12 replicas as real processes under clients and random faults for 180 s, and checks every answer against the promises. Odd seeds have an external application, and disks that lose unsynced writes.
Its checker no longer excuses a loss by a crash: only if the origin and a node in another site have both lost their disks, and from seed 33004 on only if both disks had the transaction.

Seeds 33000 to 33039 ran on ten successive builds, from `ccf310a7` to `fcf0405d`. Two runs shared four cores with builds and other tests. Nodes accepted 2.3 million transactions. 25 seeds had no report beyond a stated exception, and 15 of the last 20.

| Seed | Report | Cause |
|---|---|---|
| 33005, 33007 | Transactions executed out of order | [Fixed](../bugs/shared-transaction-breaks-streams.md). None of the 13 later seeds with that fix and an external application showed it |
| 33000 | One accepted transfer was lost | Its origin and one other node were killed as it was answered, and both lost their disks. That the other was its holder is likely, but the disks were not kept. [Repetitions](#the-loss-of-seed-33000) agree |
| 33017, 33021 | The stated exception to the order | [A restored disk](../bugs/order-after-lost-disk.md) |
| 33005, 33035 | A transaction waited for up to 45 blocks of 400 ms | A backlog from a halt, of which blocks took [only a part](promise-check-on-release.md#the-alarm-about-137-transactions) |
| 33005, 33031, 33035, 33037 | Two to nine submissions to a healthy node were refused, since its checks took over 2 s | [One round trip for each check](../bugs/one-round-trip-for-each-check.md). The cores were saturated, and the last three ran beside a whole run of CI. Three followed a halt or a partition |
| 33005, 33015 | A node caught up for over 12 s | Catch-up runs at a low priority, so busy cores are the likely cause |
| 33005 | Two nodes reported a live chain 7.5 s after their last commit | Not examined |
| 33008, 33011 | Keys missed blocks while their only running site was 400 ms away each way | Those blocks came 50 to 500 ms apart, so the distance is the likely cause |
| 33030 | Two keys missed three blocks within 0.4 s after a halt, in which one replica had been cut off | Not confirmed |
| 33010, 33017, 33019 | `signer status` said "halted as planned" | It was true: the chain was at its halt height. The checker misses a halt that ends within 3.5 s of the status |
| 33002, 33021 | `signer status` said "not signing" | It was true: no two replicas heard each other |

Seed 9015, which had [lost five transactions](../bugs/holder-keeps-only-copy.md), ran once more on the last of those builds. It showed only the exception to the order.

## The scripts of the earlier finds

All 26 scripts about accepted transactions passed on `83d7c169`, and again on `7da00623` with that of the deadline in a fee auction, whose slowest answer took 1.8 s. The two races, a cut-off owner with a queue and a repeated transfer in a fee auction, passed ten times each.
The omitted transaction that wants all gas has no script, and is a case of `TestOmittedBacklogTakesOnlyItsShareOfEachLimit`.

`steady_load_on_lossy_paths.py` still failed, with 77% of its first rate, at full pace and without an unanswered submission. [A trace](one-rate-limit.md#what-is-left) has the likely cause.

## Seeds 41000 to 41033

The checker now copies both logs of each disk that it destroys. It excuses a loss only if the transaction's bytes are in the origin's copy, and in the backups of a lost disk in another site.
33 seeds ran (41032 did not), 17 of them with the external application, on four builds from `e1fb0c45` to `49c7ca9c`. Up to three runs shared four cores with builds and tests. Nodes accepted 2.2 million transactions, and lost none. 26 seeds had no report.

| Seed | Report | Cause |
|---|---|---|
| 41013 | A block skipped a sequence, and seven later ones failed | [Fixed](../bugs/resend-during-check.md). Seven later seeds with the external application and that fix did not show it, nor did four with mostly halts and restarts. Three of those four showed the [exception to the order](../bugs/order-after-lost-disk.md) |
| 41019 | A healthy node refused one submission | Likely [a slow handshake](../bugs/slow-handshake-looks-remote.md) |
| 41028 | Four transfers waited 40 to 42 blocks | Open, and no fix was tried. A client had spread 65 nonces over both sides of a partition, and they then committed at one or two a block. The likely cause is that nobody resends a transaction behind a gap. `TestNoncesFromBothSidesOfAPartitionCommitSlowly` is the expected failure |
| 41033 | A restarted node refused submissions for over 12 s | It took 13.7 s to catch up on 23 blocks over distant links. [Not examined](../bugs/slow-catch-up-on-distant-links.md) |
| 41004 | `signer status` said "not signing" | It was true: no two replicas heard each other |
| 41010 | A key missed four blocks after a halt | Its only replica had restarted in that halt, and waited for its claim |
| 41011 | Keys missed three blocks | Their only reachable site was 400 ms away each way, as in seed 33008 |

A second run of seed 33035 found that `signer journal` listed signed blocks as missed after a snapshot, which `bde8a537` fixes.

### The loss of seed 33000

Its disks are gone, and a second run lost nothing, so that one loss cannot be proven either way. Its fault was repeated 57 times instead, in three runs with and without sites:
at an acceptance, all nodes were stopped and their logs read, and the disks of the origin and of one random node were destroyed.

Each of 7,688 recently accepted transactions was on the disks of its origin and of a holder, in another site where the run had sites. Two transfers were lost, each within 40 ms of its answer as in seed 33000.
Both times the second disk was the holder's, which the promise allows. The built-in application answers as soon as both disks have a transfer, before the lanes have spread it.
