# A catch-up that never overtook the chain

## Problem

After a snapshot or a restart, a node on a chain with six blocks a second kept applying blocks through catch-up, never rejoined consensus, and refused
transactions. Three tests of `test/promises` hung in 4 to 7 of 14 concurrent runs. Their application takes 150 ms a block, and the chain 160.

## Cause

The node assembled a block from a hint only once its state had that height's validators, so at most two heights ahead, and it polled for that every 100 ms.
A block executes only when its successor has arrived. Assembly therefore ran between executions, never beside them. A trace showed 1 ms for the request,
0.1 ms for the assembly, and 200 ms per block in all: the execution, rounded up to the poll interval.

My first guess was that assembly waited 150 ms for precommits. It does not, since the hint carries them. The 150 ms were the application's.

## Options

| Option | Result |
|---|---|
| No hints for small blocks | Not built. It hides the fault for empty blocks only |
| Wake the assembly at each new height instead of polling | Not built. A fetch of missing parts, up to 600 ms, would still add to each execution |
| Limit the pipeline to three blocks while it uses hints, and wait for nothing | Chosen. It deletes the wait, and one assembly overlaps each execution |

The third block's commit is checked against the latest known validators. If they have changed, the node downloads that block whole.
Only the pipeline asks for hints now. Repairs and snapshots, which had shared that request, get whole blocks.
