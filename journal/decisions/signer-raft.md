# Leaderless acknowledgement against a Raft log

## Problem

A signature may leave only when a majority holds its record. The usual tool is a replicated log. The design instead has
each replica accept by itself and acknowledge to the key holders, on the argument that slots never need ordering
against each other. That argument had no numbers, and a library would have been less code to get wrong.

## What was built

`experiments/raftsigner` puts every request through `go.etcd.io/raft/v3`. It shares the product's transport, log,
protection rules and benchmark, and Raft got every advantage that was cheap to give:

- The leader is kept beside the primaries, batches proposals, and sends while it writes.
- Signatures are computed while the log is written, and committed entries do not wait for the next write.
- The election timeout is 100 to 200 ms, a tenth of etcd's default.
- It has no recovery, no fencing and no snapshots.

## Results

`go run ./raftsigner`, on a quiet 32-core virtual machine. Sites are 10 ms apart, and 60 keys ask at the same instant.
The designs alternated three times, with no request refused or unanswered. Times are in ms.

| | Leaderless | Raft |
|---|---|---|
| Primary and standby: p50 | 9.9 to 10.3 | 17.1 to 17.9 |
| p99 | 12.2 to 12.6 | 22.0 to 22.8 |
| One node, beside the leader: p99 | 15.1 to 15.6 | 16.4 to 16.8 |
| 10 ms flushes: p99 | 30.3 to 32.4 | 41.7 to 42.2 |
| Longest request when replica `a` is killed | 23, 23, 24 | 152, 166, 339 |
| frozen | 23, 25, 26 | 146, 182, 217 |
| has a stalled disk | 23, 23, 24 | 157, 175, 206 |
| CPU per signature, µs | 215 to 234 | 314 to 342 |

With one node beside the leader both need one round trip, and they are nearly equal. The difference is the standby. Its
request and the primary's cross in flight and acknowledge each other in half a round trip, whereas under Raft it learns
of the commit after one and a half.

On a failure the leaderless design has nothing to detect: the next acknowledgement comes from the witness, a round trip
later. Raft waits for a timeout. In two runs its median after the failure was 24 ms instead of 17, which is what to
expect if the keyless witness wins the election; the run did not record who won.

## Decision

Leaderless. Speed is the lesser reason. Raft assumes that a disk never loses what it acknowledged, and a restored
replica breaks exactly that, so the fencing would have been needed anyway, on top of a protocol not designed for it.
What Raft does better: it orders two conflicting requests, so one always wins. Without a leader they can split a slot
while a replica is down, and that vote is missed.
