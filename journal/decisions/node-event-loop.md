# The node's event loop, and when a restarted node may answer

## A mutex instead of a loop goroutine

The usual design is one goroutine that reads events from a channel. Waking an idle thread costs about 100 µs on the
target machine, and a block brings a dozen events, so we run the consensus machine under a mutex on whichever goroutine
has the event. We did not build the channel version, so the gain is an estimate, about 1 ms of a node's 85 ms per block.

The price is a rule: nothing may block under the mutex, and gossip and the signer client may not call back on the
caller's stack. Validation, storage, block building and execution run as tasks, and a task's result is dropped if its
height has ended.

## Vote signatures stay on the library's batch verifier

The transaction verifier (`internal/signature`) beats voi's batch on 3,000 transfers, so we expected it to win on votes
too. It does not, because validators' keys are all different and voi caches their expanded form. One run on a busy machine:

| Votes | voi with cached keys | `internal/signature` |
| --- | --- | --- |
| 4 | 0.12 ms | 0.16 ms |
| 45 | 1.07 ms | 1.35 ms |
| 155 | 2.71 ms | 2.82 ms |
| 1,000 | 17.5 ms | 15.8 ms |

## Stale answers took three attempts

A node that comes back with an old or empty disk must catch up before it answers. But during a halt it must report
`halted`, and reads must work.

1. Refuse while block sync runs. Between the start and the first peer, the node answered from its old disk.
2. Also refuse until the first commit or the verdict of a halt. The promise check restored nodes behind a cut: after four
   seconds they judged the chain halted, and served old balances and nonces.
3. Refuse until more than a third of the power is reachable and no sync runs. The same test still failed, with one answer
   from height 0: when the cut healed, reachability arrived a moment before the peers' heights.

Now `status` and the right to answer are separate. The node answers once it has committed a block proposed after its
start, or after three seconds in which more than a third of the power was reachable and no peer claimed to be ahead.
Peers' claims are not authenticated, so a lying peer can keep a restarted node from answering during a halt, and cannot
on a live chain.

## The earliest valid time is always timely

With every clock stepped back by an hour, even "last block plus one nanosecond" was more than a minute ahead, and the
chain burned 51 rounds until the clocks returned. A quorum that stepped forward and back would have halted it for the
length of the step. That one time is now always accepted. It cannot move the chain's time forward by more than a
nanosecond a block.
