# Consensus: keeping every key in every commit

## Problem

Tendermint as published is safe and live, but indifferent to who is in a commit. Our main number is the worst key's share of
blocks. A key has one precommit per round, so it loses a block when it precommits nil in a round that commits, when it moves on
without precommitting, or when the next proposer has not received its precommit. With two nodes per key, either can spend the slot.

The rules below came from going through the events of `scenarios/jisoo.json` before any network ran.

## What each rule gains

Each row removes one rule from the simulator's build. "Missed" counts the runs, of 400 in the `failover` profile, in which an
operator key missed any block. The paces are blocks a second of ten equal validators, up to 100 ms per step of handling a block,
100 simulated seconds, mean of five seeds. The runs are deterministic, so they were not repeated.

| Variant | Missed | Pace | Pace, 30% dark |
|---|---|---|---|
| All rules | 0 | 0.996 | 0.990 |
| No late precommit of the decided block | 222 | 0.912 | 0.994 |
| No window for late precommits | 41 | 0.996 | 0.990 |
| A window of 300 ms, also for a validator that signed the block before | 16 | 0.996 | 0.990 |
| The next block is due one interval after the proposal arrived | 0 | 0.920 | 0.924 |
| No shortcut for absent proposers | 0 | 0.996 | 0.656 |
| No nil vote as soon as no block can get a polka | 0 | 0.996 | 0.994 |
| No standby delay | 0 | 0.996 | 0.990 |
| No longer wait for the block of a polka | 0 | 0.996 | 0.990 |

The late precommit and the window carry the share. The last three rows gain nothing in these runs, against our expectation that
the standby's delay would matter most. Both nodes of a key ask for the same bytes, and a node that is cut off never sees the 2/3 of
prevotes that would let it precommit nil. They stay for cases that these runs do not measure, and for which we have only the argument:
two proposals that split a slot while the witness is down, a node whose block is seconds late, and burned rounds after a restore.

Without the late precommit the pace falls too, because the proposer waits out the long window for keys that will never sign.

## Choices

**Rules are evaluated on the whole state.** An event only records a fact, and then all rules run until none applies. A rule that
waits names its deadline, and the earliest becomes the machine's one timer. The paper's "upon ... for the first time" needs a flag
per rule and an answer for each order of arrival, and the signer adds more orders: a read-back or the other node's vote can come at
any step. Counting all votes of a height costs 0.17 ms at 200 validators and 0.77 ms at 1,000 (`BenchmarkHeight`, on a busy machine).

**The window ends early only when everybody has precommitted.** Waiting only for validators that look reachable would be faster when
some are down. But a proposer that has just restarted or healed has a wrong idea of who is reachable, and would drop many keys at once.

**Absence comes from the previous block's commit**, as well as from the network layer. Every node has the same commit. If only some
nodes vote past a proposer, the round can be lost with nobody at fault.

**An absent proposer gets a nil prevote, not a skip.** A skip would end the round in one step and not two. But it closes the precommit
slot, so a wrong guess would cost the block.

**Timeouts grow only with rounds in which one expired**, to three times their length. Fixed timeouts never commit on a network slower
than they assume. After 1 and after 1,000 failed rounds, and a power loss everywhere, the first commit took 3.7 s and 3.4 s in the
simulator. Three of those seconds are the quiet period that a halt proof needs.

## What was wrong

- **A mark at the slot was taken as "already precommitted".** A standby had its precommit signed and died before spreading it. The
  primary saw the mark and stayed silent. It now asks anyway, and gets the same signature. One of the first 300 failover seeds found it.
- **A primary that was cut off for about a second still won the proposal.** It built its block when the window expired, without its own
  precommit, and the request went through when the cut ended, just before the standby's. Four of 100,000 failover seeds missed a block
  this way. The first fix waited while the node's own precommit had no answer, which leaves out the operator's other keys. Now any
  proposer with an incomplete commit waits past the standby's turn.

## A slow clock in the quorum

A validator whose clock is over a minute behind prevoted nil for every block but its own. With a small stake, in a network at exactly the
quorum, its turn never came: `slow-clock-in-quorum.json` made no commit in 44 s. The simulator missed it, because it corrects every clock before it requires progress.

| Option | Objection |
|---|---|
| From some round on, proposers use the earliest valid time | Block time stands still for as long as that validator is needed |
| From some round on, any time is accepted | One Byzantine proposer can move the chain's time far ahead |
| A block that more than 1/3 have prevoted is timely | Chosen: an honest clock has accepted it |

The node waits for those prevotes only after round 0, so a proposer whose clock is ahead still costs no timeout on a healthy chain.

## A short wait for a silent proposer

A proposal is one packet, so its wait was split from that for the block, and shrank to 500 ms. We capped it by the block's timeout, which follows the votes' speed.
The promise check then ran an application that needs a second to build a block: 7 to 10 s a height, for good, where the earlier code settled at 1.6 s.
The wait now follows the proposals' own delay, up to 5 s. With 2.5 s a block, nine silent rounds still had to pass before the timeouts grew,
and one height took over 30 s. Now only the first two silent rounds are free.

The evidence of who is absent used to be dropped at any change of the validator set. With a delegation in every block and a few dark validators, each
block waited a whole second for them. It is now carried over by address. Counting a new validator as a regular signer was wrong too, and cost two rounds.
