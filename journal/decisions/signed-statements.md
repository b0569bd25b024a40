# Statements that cannot be replayed

## Problem

The commit gate and the freshness check ([commit-during-halt.md](commit-during-halt.md)) rested on relays' reports of who was heard
when. The reports were unsigned. One relay that reported everybody as present released old precommits 8.5 s into a halt, and one
peer's word that it had committed did the same. Any peer could also name any validator in its handshake.

A signature alone does not help, because it has no age.

## Options

None but the last was built. The costs are calculated, for 1,000 validators that all ask once a second, as they do in a halt.

| Option | Why not |
|---|---|
| Sign a wall-clock time | A clock that was fast once yields statements that stay recent, and a slow one stalls the chain |
| Sign a counter, and count a statement as recent when it is new to the receiver | A relay can withhold some and release them later, and everything is new to a restarted node |
| Epochs that advance with a quorum | They stand still in a halt, which is when they are needed |
| Each node challenges each validator | 2,000,000 messages a second, and 1,000 signatures on each node |
| Two collectors for the whole network | Each would upload 78 MB a second |
| Each relay collects for its subscribers | 64 signatures a second on each node, and 128,000 messages. That is about 13 cores where one machine runs the network |
| **Relays combine their subscribers' nonces, and 8 collectors combine the relays'** | Chosen: at most 8 polls for each batch interval, and a collector uploads about 1.2 MB for each challenge of all relays |

Nonces are combined in a hash tree, as in Roughtime. A validator's node signs the root, and each asker gets the path from its own
nonce. The statement was therefore signed after the asker drew that nonce, on the asker's own boot clock. No forwarder is trusted.

The node key signs, and the endorsement that already ranked relays ties it to the validator. So the signer is not involved, and a
fenced key can still say that it is present. A stolen credential can claim presence for its own validator, which counts toward the
Byzantine third. An endorsement has 192 bytes and a statement about 80, so a challenge lists the nodes that its sender knows.

The collectors rotate with the wall clock. That only makes relays agree on a few; a wrong clock costs one more poll.

A chain at full pace sends no statements. Its recorded commits show who is reachable, for the status and for timeouts.

## Any path

Two levels of relays fail where the relays cannot all reach each other, and votes still cross such a network by repair. After a
challenge without a quorum, the relays together flood 8 polls a second, whose answers return along the flood's own path.

A peer that forwards a flood faster than every honest one, and then drops the answers, can suppress that flood. It cannot suppress the
collectors' poll, which has another nonce. So this needs both a liar and relays that are split, and it only delays a commit.

## What was wrong

- **Only the first poll worked.** A node that arrived with its endorsement was stored without its digest, so every later reference
  missed. Three tests that asked once passed; the one that waited for a validator to expire failed.
- **A relay flooded at most once a second, and the first batch took the turn.** Every node challenges once a second, so the same
  subscriber's batch came first each time, and the relay's own challenge was never flooded in 60 s. Now each batch has a chance in
  proportion to the time since the last.

## Routed messages

A node without a key delayed a cold start by over a minute with 1,000 challenges a second. The only limit was per peer, and relays
merged everyone's traffic. Now the origin signs each message, and each hop charges the origin's validator before it verifies. Anyone can
replay a validator's old messages to empty its budget, so only messages with a new sequence number and a current height use that budget.

The rates above were later reduced, to 4 collectors and partial polls: see [chunk-dissemination.md](chunk-dissemination.md).

## A recorded precommit is a statement too

On a chain that was merely slow, the commit gate expired in most heights, and each expiry started a poll: 9% of all CPU at 260 nodes. A commit that
records this node's own precommit cannot be older than that precommit, and the block that follows it is signed by a quorum. So it proves what a poll would,
dated by this node's own clock, and now renews the gate. Statements fell to 4%.
