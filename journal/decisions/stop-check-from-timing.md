# What `check-stop` needs for a Yes

**Problem.** A Yes was [followed by 22 to 28 missed blocks of 30](../bugs/check-stop-beside-slow-process.md). The check asked whether the remaining processes
were present, and not whether they were fast enough.

## Options

| Option | Verdict |
|---|---|
| The command samples the status over several heights | Not built. It would work with replicas of 0.4.0, but each answer would take five block intervals, and a sample shows a node's height, not when it asked |
| A request is in time if it precedes the key's next height | Not built. It needs no clock, but a request that is 950 ms late of 1,000 would pass, with no time left to sign it |
| Compare the p99 of the last 512 writes with a limit | Used only for a replica of 0.4.0. It remembers six slow writes for four minutes, and their median needs two minutes to notice a slow disk |
| **The key holders time each node's precommit against the key's first, and report the upper quartile of their last 16 writes** | Chosen. The answer is immediate, and CometBFT nodes need no other rule |

## Limits

All are fractions of the block interval that the key holder measures, the median of the last five, because a CometBFT chain states none.

- **A third for one signature.** With blocks of 1 s and one slow replica in the remaining majority, flushes of 300 ms cost no block, 700 ms cost 2 of 30, and 900 ms
  cost 24 to 28. Round trips to the node and to the peer count too.
- **A half for a node's delay** behind the first node. This is reasoned, not measured: the other half is for the signature.
- **Five consecutive heights, and 12 of 16.** `--wait` asks until the answer is Yes, so a run of five alone would in time pass a node that is late half of the time.

The estimate takes the slowest remaining key holder, since a node may ask either. So a slow key holder gives a No even if only a node stops.
The check still cannot know a node's peers, or a load that begins after the stop.
