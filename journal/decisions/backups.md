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

COSTS

## Wrong guesses

- The first version searched the hashes of pruned blocks for `data/stream-peers`, before that database is open, and so loaded nothing. Only a script with real processes showed it.
