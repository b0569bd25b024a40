# Late proposals behind starved machines

## Problem

On [260 separate machines](mesh-on-separate-machines.md), 10,000 tx/s made 0.88 blocks/s for 25 s, with the median core 61% busy. The proposals were late, and the votes were not.

We joined the signers' records of that run with the nodes' commit times, for 65 heights. They confirm the guess: **each interval over 1.5 s followed a late precommit of one of two machines**,
whose hypervisors stole 57% and 53% of their time. Times are after the median node's commit, and a precommit still has to travel.

| Height | Last precommit signed, s | Its machine's steal time, % | Next proposal, s | Interval, s |
|---|---|---|---|---|
| Typical | -0.1 to 0.2 | | 0.4 to 0.7 | 0.8 to 1.2 |
| 123 | 2.07 | 57 | 1.65 | 2.16 |
| 163 | 0.44 | 53 | 1.13 | 1.64 |
| 169 | 1.75 | 57 | 1.60 | 2.04 |
| 170 | 0.96 and 0.82 | 57 and 53 | 1.54 | 2.23 |
| 174 to 178 | 0.86 to 1.04 | 57 | 0.31 to 0.39 | 0.73 to 0.94 |

The first machine had missed commits at 123, and was a regular signer again eight commits later. The last row shows a second cost: the chain was behind its schedule, and still waited 300 ms
for a precommit that had not once come in time. The window also exaggerates the loss. The chain was 2.3 s behind at its end, and made that up: the whole run has 135 blocks in 135 s.

## Options

| Option | Verdict |
|---|---|
| A wait in proportion to the missing power | Not built. One small key of an operator would lose a block whenever its own failover is slow |
| A budget of delay for each validator | Not built. Several failovers in a row would use up a healthy operator's |
| Count late precommits over more than 8 commits | Not built, for the same reason |
| Wait longer for validators with two nodes | Not built. Anybody can run two slow ones |
| **A missed commit lengthens the run that makes a signer regular, to 64 and then 512** | Chosen. A key that misses nothing gets exactly the wait that it had |
| **No wait for a validator that shows no timely vote** | Chosen. It also serves dark stake |

Three misses are no lapse: that of a tenth of the power at once, a precommit that only the proposer lacked or omitted, and one among a node's first 8 commits.
A restarted proposer knows no lapses, so voters wait as if there were none.

## Results

Virtual time at small-machine costs, one run each. The worst key of the operator signed every block of all four.

| Run | Before | After |
|---|---|---|
| 30 validators. Six small ones each pause for 1 to 3 s, every 8 to 20 s. Intervals over 1.3 s, of 146 | 31 | 8, and none after height 37 |
| The same: p99 from submission to commit, s | 2.04 | 1.86 |
| 50 validators with `--speed-spread 5`, and costs that saturate the slowest six: longest interval, s | 2.8 | 2.5 |
| The same: p99, s | 2.87 | 3.06 |

**`--speed-spread` does not reproduce the fault.** A machine that is always slow falls behind, and stays no regular signer. It takes one that is fast most of the time, as pauses model.
Neither version lost pace in any of these runs, since their chains had the slack to make up each delay. The change has not run on separate machines.

## What is left

The first lapse of each machine costs up to 1.1 s. Validators that take turns at being under 1.5 s late never lapse. Height 163 was such a case.
