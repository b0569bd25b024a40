# The node driver: gate, freshness and halt from signed statements

## Problem

Four wrong answers had one cause: the node took a wall clock or a peer's word as evidence.

| Symptom | What was believed |
| --- | --- |
| A restored node answered at height 25, then at 14 (`stale-read.json`) | A block whose time is after the node's start is new. One proposer's clock was 50 s fast |
| A node that started with a fast clock refused queries for the whole run (`fast-clock-start.json`) | The same comparison, in the other direction |
| A block committed 8.5 s into a halt | One relay's unsigned report that everybody is present, or one peer's claim of a higher height |
| A paused node said "halted at 231" with the chain at 556 | Once confirmed, always confirmed |

Reading found two more. Catch-up applied its last block without the gate, so any peer could release a deferred commit. And Go's monotonic
clock stands still in a suspended machine, so evidence did not age.

## Decision

`node/core` keeps one table of statements, each with a proven lower bound of its signing time on CLOCK_BOOTTIME, and derives all from it.

| Question | Evidence |
| --- | --- |
| May a decided block commit? | Over 2/3 could vote just now; or over 1/3 have committed it; or the own key has signed past it |
| Is the disk as new as before the start? | Over 2/3 had precommitted nothing above it, after the start. In a halt, over 1/3 |
| Is the node behind? | Over 1/3 state a later height |
| Halted or isolated? | Halted if the power that lately stated this height could block a commit |

## Options considered

None of the rejected ones was built; the reasons are arguments, not measurements.

- **Statements all the time.** Simple, but 200 signatures a second at each of 260 nodes for a question that a live chain answers itself.
- **Trust a commit that follows the previous one closely.** Free, but a peer that feeds old blocks slowly keeps the node "live" without bound.
- **Chosen: each commit advances the evidence by one block interval, and no more.** A quorum cannot sign blocks faster, so the bound is
  sound to within an interval. At full pace no statement is needed. Lost time accumulates until 0.75 s, and then one poll renews it.
- **A fixed age limit.** On links slower than the limit the gate would never open. The limit grows to twice the lower delay of two successive
  polls, of which the second was signed after the first arrived. Twice the last delay alone would not do: a paused process reads two old batches
  in a row, and would open the gate on the second.
- **One signed "I have committed it".** A liar's statement looks like an honest one's, so the threshold is a third. The cost: a node that
  misses the last block of a chain with under a third online stays one block behind until the chain resumes.
- **Over 2/3 after a start, in a halt too.** A restarted node could then never answer during a halt, which the released version does. A third
  is the least that excludes a commit, and tolerates no liar. docs/operating/node.md says so.

An isolated node now refuses latest-state queries. With over two thirds of the power dark, so does every node: the two cases are
indistinguishable. Queries that name a height still work.

## Result

`stale-read.json` and `fast-clock-start.json` failed just before the switch, and pass after it; `precommits-before-outage.json` still passes.
In one run each of `smoke.json` on a busy machine, the first commit after the halt came after 0.14 s before the switch and 0.18 s after it.
