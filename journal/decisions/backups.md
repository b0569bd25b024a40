# Backups: an acceptance needs a second disk

## Problem

An origin accepted a transaction once a lane's owner had acknowledged it, or a batch with it had reached another site. Both meant only that it was in some node's memory.
Models that wrote none of the code found seven ways in which that node then discarded it: an orderly stop during a block or with full lanes, a lag, a snapshot, a new price,
a forgotten link, or a holder that never proposes. [Resends](resends.md) had fixed the last. A crash of every node and the loss of one disk still lost it by design.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The owner writes an entry before it acknowledges | No extra traffic. But an owner in another site need not exist: a primary and its standby share one lane, and followers have none. One stream's entries would lie on up to 24 disks, with links to entries that have committed and that nobody remembers after a crash |
| Every node writes every batch, and tips mean "on disk" | One rule, but every node would write the chain's whole traffic a second time, and an answer would wait for a status |
| The origin mirrors its log to one peer | Chosen. A transaction crosses one more link and is written once more, in the whole network. A new holder gets all pending records, so each holder has a prefix of the origin's order, and needs no links |

## Decisions

[The design](../../docs/design/pool.md#backups) has the rules.

- The answer still waits for the lanes too. That paces clients, and keeps the usual time to a commit short if the origin fails at once. Full lanes in a halt are not awaited.
- The holder does not resend by itself. It adds what is missing to its pool, whose resends already check validity, order and room. A first draft sent directly, which would have let any stranger
  send unchecked bytes under the holder's stake.
- The holder reads no blocks for its records. The origin reports its first pending key, and whatever remains after 7 blocks is looked up once.
- Records are filed under the peer and the origin that it names, so no peer can release another's. The label is in the log, so the order survives the restarts of both.
- `data/stream-peers` stays, although the backups cover its losses. Without it, a transaction at a second node passes those that every proposer held before an orderly restart.
- The proof that a batch had reached another site, for transactions that a second node accepts, is deleted. They get a backup like any other.

## Costs

Three validators and a standby ran as real processes on five cores, with round trips of 8 to 90 ms, for 15 s. Each figure has the range of three runs, which alternated.
With so few nodes, each one is the holder of a quarter of all traffic. Among 200, the share is a fiftieth of that.

| Transfers/s | Build | Acceptance p50; p99, ms | CPU per node and block, ms | Written per node in a run, MB | Sent per node and block, kB | Refusals |
|---|---|---|---|---|---|---|
| 20 | Before | 12 to 14; 160 to 204 | 41 to 46 | 4.2 | 22 to 24 | 3 to 4 |
| | After | 14; 155 to 168 | 45 to 47 | 4.5 to 4.6 | 24 to 26 | 1 to 4 |
| 3,000 | Before | 101 to 102; 212 to 243 | 162 to 165 | 17.1 to 17.3 | 578 to 588 | 4 to 17 |
| | After | 101 to 102; 216 to 231 | 157 to 175 | 20.1 to 20.5 | 696 to 757 | 4 to 23 |
| 9,000 | Before | 110 to 121; 378 to 412 | 298 to 331 | 41 to 42 | 1,617 to 1,630 | 1,033 to 2,125 |
| | After | 125 to 153; 368 to 427 | 317 to 349 | 49 to 50 | 2,090 to 2,108 | 24 to 1,331 |

All runs kept their pace and rate, and no submission was unanswered.

The worst case is one busy origin whose other sites are all far away, on lossy links. `hot-sender.json` has 1.5% loss, 20 Mbit/s and 2,500 transfers/s on offer, and missed that rate before too.
These are runs in virtual time with `--machine small`, one for each of the seeds 104, 7 and 8.

| Build | Transfers/s | Unanswered |
|---|---|---|
| Before | 2,077; 2,328; 2,243 | 49; 110; 19 |
| One holder | 1,656; 1,728; not run | 13,610; 13,854 |
| Up to 16 stripes, each with a holder (chosen) | 1,844; 1,967; 2,170 | 7,727; 3,938; 3,983 |
| Stripes that change their holder after 300 ms, and send only what is unconfirmed | 1,830; 1,895; 1,983 | 7,852; 3,914; 3,898 |

So such an origin loses about a tenth of its rate. With an external application it cannot stripe, because a holder needs the predecessors, and gets what one connection carries.

## Random faults

A recorder ran 20 new seeds of 150 s, half of them with an external application and disks that lose unsynced writes. Its checker excused a loss only if the origin and a node in another site had both lost their disks,
and never had to. The runs were spread over three successive builds, and shared five cores in threes.

| Result | Runs |
|---|---|
| Every check held | 15 |
| Accepted sequences failed, because of [a check state that outlived its node](../bugs/proposal-skips-predecessor.md#a-check-state-that-outlives-the-node). The seed passed after the fix | 1 |
| Only checks outside the pool failed: a slow catch-up, missed blocks after a halt, a node's status, a signer's status | 4 |

One run also showed the stated exception to the order: after a power loss everywhere, an origin with a restored disk accepted transactions that passed those which only its holder had.
The origin cannot know which node that is, so it would have to wait for all of them.

## Wrong guesses

- The first version searched the hashes of pruned blocks for `data/stream-peers`, before that database is open, and so loaded nothing. Only a script with real processes showed it.
- I expected one holder to suffice, since the nearest other site is usually close. See the costs.
- A model that wrote none of it broke the first version in six ways: [holders](../bugs/backup-without-effect.md) and [shares](../bugs/omitted-backlog-stops-others.md#later-finds).
