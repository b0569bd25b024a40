# The pace under saturation, and after halts

## Problem

Four layouts of 200 validators made 0.73 to 0.85 blocks/s as real processes on one busy host. They were not available, so we wrote our own with their features.
On a quiet 32-core machine at `3569047f`, one run each:

| Layout | Blocks/s | p99 of a transfer, s | Refused; unanswered | Host, % |
|---|---|---|---|---|
| *Cut:* a region is cut off for 18 s; 40 Mbit/s, 0.4% loss, 3,000 tx/s | 0.96 | 5.1 | 3,086; 497 | 87 |
| *Large:* two bursts with transactions of up to 24 KB, and a power loss; 50 Mbit/s | 0.89 | 15.9 | 12,067; 7,652 | 91 |
| *Halt:* 39% of the power is off for 20 of 85 s; 50 Mbit/s, 2,500 tx/s | 0.40 | 41.7 | 118,411; 11,533 | 88, and 98 after the return |
| *Thin:* 20 Mbit/s, 1% loss | [Did not start](../bugs/signer-link-full-of-proofs.md) | | | |

## Where the time goes after a return

A temporary build logged each step of each height. A node has an eighth of a core there, so 0.1 s of serial work takes most of a second.

| Step of a block of 14,000 transfers | Median node; slow ones, s |
|---|---|
| From the proposal until the block is assembled. The returned nodes lack 60 to 85% of it, and the quorum needs them | 0.5 to 1.3; 2.0 to 2.7 |
| Execution | 0.2; 0.7 |
| The pool's update | 0.3; 0.6 |
| The next proposer's selection and build | 0.2 to 0.7 |

So the next proposer can lag seconds behind the voters, who waited about one. With 41 real nodes on five cores, heights ended in rounds 5, 6 and 5, and each skipped the failed turns of its predecessor.

The profile of the whole host has no dominant row. In percent of 32 cores, at about `8afe65b7`:

| | Idle | Transaction signatures | Execution, validation and the pool | Recipes and fetches | Lanes | Statements and routes | Votes | RPC | Sockets, links and the scheduler | Garbage collection |
|---|---|---|---|---|---|---|---|---|---|---|
| Live | 29 | 13 | 8 | 1 | 5 | 0 | 8 | 3 | 21 | 2 |
| Halted | 39 | 5 | 2 | 0 | 8 | 5 | 1 | 7 | 24 | 2 |
| 0 to 8 s after the return | 1 | 8 | 11 | 8 | 10 | 11 | 3 | 4 | 25 | 6 |
| 8 to 22 s | 3 | 11 | 18 | 12 | 7 | 5 | 5 | 4 | 20 | 5 |

A halt thus costs less than a live chain, and statements are a twentieth of it. We had expected them to be the loop that sustains itself.

## Changes

| Change | Gain | Evidence |
|---|---|---|
| A height inherits the last block's duration as a timeout (`ea1891b7`) | Failed rounds in the five heights after a return: 6 and over 16, then 1 and 3 | 41 real nodes, two runs each, on a host whose speed varied by half |
| It grants that wait once (`3c9b48e9`) | The first form gave it to each of several withholders in a row: `small-offenders.json` reached height 42 in 60 s, against 53 without any inheritance and 46 with this form | Virtual time, one seed. The last run includes other changes. Another seed made 0.88 blocks/s with and without the first form |
| The first block after an outage has a sixteenth of the size, and each later one twice as much (`955c29de`) | From the first to the fourth commit: 6.2 s, against 12.2. The p99 was 39 s, against 35, with a first commit that came 5 s later | *Halt*, one run each. In virtual time with two cores a node it gained nothing: 3.0 s against 2.7 |
| Round 0 after a halt is skipped once it is hopeless, and that height waits 2 s for a proposal (`4d185986`) | That round had lasted up to 4.5 s while three returned keys were still fenced | Unit tests. Not measured alone |
| A primary that has just caught up lets its standby propose (`4bd73e32`) | The p99 of a transfer fell from 2.92 and 2.44 s to 2.44 and 1.96. A later build had 2.36 and 1.67 | Virtual time, 12 validators, four returns, two seeds |
| A lag that several heights build up beyond six intervals is cut to four, instead of to none | `small-offenders.json` made 0.80 blocks/s instead of 0.73 with one seed, and 0.73 in both with another | Virtual time, one run each |

With these changes but the second and the last, and with concurrent ones to the lanes and the fetch, *halt* made 0.65 blocks/s with a p99 of 39 s, 122,695 refusals and 365 unanswered. The first commit came after 6.6 s and the fourth
after 12.7, against 10.6 and 22.5. From 26 s after the return it made 1.16 blocks/s. The same machine's speed varies by a fifth between runs, and one in between, on a slower host, made 0.34.

## The slowest transfers of the main job

They are no class of sender. For 10 s after each return of 60 nodes the whole distribution moves by about a second. A copy of `jisoo.json` of 65 s, one run each:

| | Median; p99, s | CPU per node and block, ms |
|---|---|---|
| `ea1891b7` | 1.39; 2.67 | 87 |
| Proposals name batches that peers have not reported | 1.39; 2.73 | 86 |
| The slowdown is at most 0.3 | 1.12; 2.33 | 95 |

The median node's slowdown is 2 to 3 even on a host that is 62% busy, and costs 0.3 s. It stays, for the CPU time. The rest came from blocks of 300 to 1,900 transfers, which followed a return.

## Not built, or not kept

| Option | Why not |
|---|---|
| A block size that holds each height to one interval | A height on that host takes about 1 s with an empty block, so the limit would fall until the backlog no longer drains |
| Starting the next height before the pool's update | The proposer needs the update |
| A proposal that arrives in the round after its own doubles the expected delay | Built. Three seeds of `small-offenders.json` made 0.73, 0.80 and 0.87 blocks/s, and two without it 0.73 and 0.80. Honest proposers still failed in a row |
| Every node counts a round that a third has timed out | Only that third lengthens its timeouts, so four honest proposers in a row once missed them on 20 Mbit/s. Counting at all nodes would also lengthen each withholder's turn. Not measured |

## What is left

- The first commit follows a return after 6.6 s, of which 3.3 pass until the median returned key has its halt proof, and 2.3 in two burned rounds.
- `bare-quorum-slow-links.json` resumed after 20.3 to **30.2** s in ten seeds at `3569047f`, and after 24.2 to 29.0 s in four at `3c9b48e9` (virtual time). Each burned round, or round of an absent proposer, takes 1.9 s.
- `small-offenders.json` makes 0.88 blocks/s in virtual time, against 0.92 at `3569047f`. Its other figures above include [a regression](../bugs/skipped-transactions-fetched-again.md) that is now fixed.
  That difference is noise. In ten seeds with `--machine small`, `ccf310a7` made 52 to 56 blocks in 60 s and `3569047f` 51 to 58, and both a mean of 0.90 blocks/s.
- No run had a commit in an outage, so [that bug](../bugs/commits-in-overloaded-outage.md) stays open.
