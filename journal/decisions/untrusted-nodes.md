# Replicas that trust no node

## Problem

The first release kept keys away from nodes, and then believed whatever a node said. Small tests against that code showed:

| One frame of a node | Result |
|---|---|
| A halt proof, which was four numbers | A restarted replica is unfenced |
| A progress proof with a validator set of its own | The mark rises to 2^50 |
| A precommit with no polka | The lock moves |
| A request one height and round ahead | Signed, above what a later halt proof fences |
| A certificate of one byte | Stored, and read back by every key |
| 42,000 addresses to remember | No key of the cluster attests again |

## Where verification runs

| Option | Why not |
|---|---|
| In the accept loop | Every key's vote waits about 2 ms for each certificate |
| Jobs that the replica emits and a pool completes | A connection's later frames overtake its proofs, so the replica needs a queue per connection |
| **In the connection's goroutine, before the lock** | Chosen. Order and backpressure come free, and the simulator calls both halves in a row |

Keys share results through a cache by kind and rank. A plain single flight would let one credential hold every other behind a large invalid
proof. So a key waits for another's attempt once, and only if that proof is at most twice the size of its own.

Only verified types reach the justification check. Certificates from peers and from the log are stored for read-back and justify nothing, which
also keeps the unverified ones of old logs harmless. A forwarded vote is accepted on the peer's word, so a witness verifies nothing per vote.

`BenchmarkReplicatedVote` (three state machines with their encodings, no cryptography), alternated on a machine under a load of about 50:

| | µs per vote | Allocations |
|---|---|---|
| Before | 18.8, 19.3, 18.8 | 15 |
| After | 18.3, 20.2, 19.8 | 19 |

`haltsafe bench signer --duration 4s`, three alternated runs on an otherwise idle machine of 32 cores. Half of the votes are precommits, which
now wait for their polka. No request was refused or unanswered.

| Row | p50 before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| Two nodes | 8.9, 8.7, 9.8 | 10.6, 10.7, 10.9 | 12.9, 10.4, 14.1 | 13.4, 13.8, 14.0 |
| One node | 14.1, 13.7, 14.4 | 14.9, 15.8, 15.8 | 15.8, 15.4, 18.0 | 18.1, 19.4, 20.1 |
| No delay | 3.6, 3.5, 3.6 | 4.9, 5.4, 5.1 | 6.2, 7.0, 6.1 | 7.9, 7.9, 8.2 |
| One stock node, which sends no proofs | 14.5, 14.2, 14.4 | 14.1, 14.8, 15.0 | 16.9, 16.6, 17.4 | 15.9, 17.3, 17.4 |

The rise is about the time of one verification, but prevotes were not timed apart. Saturation with 600 keys on 8 cores fell from 35,400, 35,000
and 37,700 signatures a second to 31,800, 29,700 and 32,800, and memory rose from 85 to about 140 MiB. That was not profiled.

## Attestations

The node used to read a majority and compose the attestation. Replicas could sign their parts for the node to relay, at three more signatures and
verifications per key and challenge. They already have authenticated links, so the key holder reads over those. The challenge's content crosses a
link once for all keys, because at genesis it has a claim of every validator.

## Holes that the plan did not list

All were found by reading, while moving the code.

| Hole | Fix |
|---|---|
| The next nonce was a hash of public values. A node could have it attested while the previous process still signed | The seed includes a signature by the replica key |
| A node composed claims, and could list replica keys of its own. With one it could forge the retirement that hides a vote | A replica signs only keys that it has heard or that the predecessor lists. Checking only a majority of them fails: two claims in a row add two keys |
| The list of retired processes and "after storage" were a node's word | Signed retirements, and a receipt by the target |
| Three requests of one key used up the upload requests of all | One per key and interval; a repeated request is always answered |
| Before the first claim, a peer proof admitted any machine at an index never seen | Only a machine that both peers have seen unfenced |
| A superseded process counted as intact once it had noticed | A majority in which one names a later process at the other's index attests nothing |

The replica does not check the grace period. A lying node can wait it out and withhold the same answers, so the check could never matter.

## Vetoes

The first draft signed vetoes with the consensus key. A witness could then not veto, and a cloned witness with one restarted holder is a second
majority. A clone has the replica key too, so that signs them.

A veto that expires would resume the clone at the original's next partition. It lasts until a restart, a claim or the operator's statement. Two
fenced twins would veto each other, so only the higher nonce does. After `signer confirm-moved` the request bears the *old* identity, which lets a
machine that was wrongly declared dead object.

At first a vetoed process vetoed nobody, and three simulator seeds signed twice. A clone's claim committed while its node lagged. The original,
whose identity that claim lists, proved a halt under it. The clone then saw its claim, and entered it as continuous.

| Option | Why not |
|---|---|
| A vetoed process enters no claim | It may see the claim before the veto |
| A process that has signed an undecided claim vetoes as a member | Misses listed processes that did not sign, such as a migration's target. Twins that both signed would stop each other |
| **Every process answers, limited to claims that it has not seen and that list it** | Chosen. The receiver knows the claim, and keeps the veto until its proof arrives |

## Memory snapshots

The planned rule was silence: a replica that neither peer has heard needs a peer proof. A fast revert beats any bound, so frames are also numbered.
A peer drops a number that it has seen and echoes its highest, and the reverted process stops. Merely leaving its groups would not do: a claim
that it has not seen yet may list it. Each signal has a test that the other does not pass. The cost of the first: if a replica is cut off for 2 s and a
peer dies before it returns, the key waits for a claim.

## Closed slots

A restarted holder could repeat the last vote of its own log. That disk may come from a history in which the slot went to another vote, so it asks
its peers. If only one holds the vote, that one forwards it to the other first.

One peer's word that the vote was issued also sufficed, even the witness's. `TestWitnessCannotDeclareVoteIssued` altered one such answer, and got a
double signature. Requiring both peers would strand a vote that only the other key holder still has, because a witness drops its votes when it restarts.
A key holder's word now counts, since it could sign the vote itself. The witness still must not lie about what it holds: it completes either holder's
majority, so it could acknowledge two votes.

The first model of this release failed, because it omitted that the slot is closed at the releasing replica. Otherwise that replica can release the vote
of two peers, one already superseded, and then give the successor a peer proof with an empty record.

## Work in the accept loop

Handovers and retirements were verified under the mutex. They are now verified against a published copy of the key's claims, and the event checks
that the predecessor is still known. While moving them we found that a challenge with 1,000 nonces made a replica sign 1,000 vetoes there. Signing only
some would let a collector hide a clone among them, so such a challenge is refused whole, by attesters too. A veto, at most two verifications, stays in the loop.
