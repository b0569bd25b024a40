# Two statements of 2c8fdea about halts cannot be kept

## A halted node serves its latest state

Three equal validators have a polka for block 7, and A and B have precommitted it. Then C is cut off.

| Run | C | The latest confirmed state |
|---|---|---|
| 1 | Lost power before its precommit | Height 6, in a true halt |
| 2 | Precommitted, applied block 7 and confirmed a transfer | Height 7 |

A and B receive the same messages in both runs, for as long as the cut lasts. Answering from height 6 hides a confirmed transfer in run 2, which is
[what happened](../bugs/halt-hides-last-block.md). Answering from block 7 shows uncommitted state in run 1. Only a refusal is right in both.
If C waited for acknowledgements before it confirms, A and B would hold the commit, but would have to apply it however late it arrives, against the promise that no block
commits in an outage. That would also add a round trip to every block. It was not built.

The refusal is as narrow as that argument: it ends once a third states that it has not precommitted the block. Status, answers for a named height, subscriptions and
transactions are served throughout. `TestHaltedNodeThatMayLackBlockAnswersOnlyForItsHeight` is run 2.

## Every height of over three intervals plus a second is a halt

That rule is itself [the bug](../bugs/107-slow-chain.md) of halts reported on a live chain, so both cannot hold. At 4 s, a height that will commit at 6 s looks like one that
never will: in both a quorum states that it can vote. `slow` is reported only in that case, for at most 10 s, and serves the same requests as `halted`.

An outage is not `slow` for longer: the timeout counts from the last challenge that a quorum answered, and an answer now needs
[a running signer](../bugs/silent-signer-opens-gate.md). So a halt is reported three intervals plus a second after a third goes dark, at the latest, or later by the overload delay.
