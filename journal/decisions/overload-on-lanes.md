# Overload and lossy links on the lanes

## Problem

The mesh passed the three pace scenarios that the relays had failed. Eight new layouts in `scenarios/pace` then showed two collapses.

1. **Rounds waited for data.** On `mixed-sizes.json`, with links a third full, prevotes took 2.5 to 2.9 s. A proposer named batches that had just reached it, and a distant region got them seconds later.
2. **An overload did not end.** On `thin-burst.json`, the chain made 0.63 blocks a second 30 s after the burst. The limit swung between 262 and 1,670 kB/s, and up to 80% of the lanes' bytes were repeated transactions.

Unless stated, figures are from virtual time with `--machine server`, one run each. **Runs of one variant differ by up to 0.1 blocks a second,** so small differences below prove nothing.
A run of 30 s reaches at most 0.97 blocks a second. Byte counts come from a temporary build.

## Proposals name only what has spread

`mixed-sizes.json`, 30 s without its burst:

| A batch waits | Blocks/s | p99, s |
|---|---|---|
| Never | 0.70 | 7.7 |
| For late peers in a quorum | 0.67 | 9.4 |
| Also for 90% of the power, by their extrapolated lag | 0.80 | 5.5 |
| **Also for 90%, until they report it, up to 1.5 s** | 0.93, 0.77, 0.77 | 4.3, 7.1, 6.3 |
| **Up to 3 s** | 0.87 | 5.6 |
| A peer that was late in any lane counts as late in all for 3 s; up to 1.5 and 3 s | 0.90, 0.87 | 6.8, 8.8 |
| Up to 1.5 s, with 30 instead of 80 KiB/s per active lane | 0.87 | 5.3 |
| **Up to 3 s, with 30 KiB/s** | 0.93 | 4.7 |

A quorum is not enough, because the next proposer waits for every regular signer's precommit. More lanes cost CPU time, so their number follows the mean lag.

Nodes that return receive a backlog, and held up proposals although nobody awaited their votes. Leaving them out lowered the p99 of a site's power loss and return
from 3.1 to 2.2 s, and the refusals from 2,568 to 0 (40 validators on small machines at 8,000 tx/s).

## The rate limit

`thin-burst.json`, shortened to 45 s with 8 s at 6,000 tx/s:

| Variant | Blocks/s | Unanswered submissions | p99, s |
|---|---|---|---|
| A target lag of 400 ms | 0.84 | 67,139 | 36.5 |
| With the quota | 0.80 | 128,317 | 36.5 |
| And a slow increase | 0.76 | 80,290 | 36.8 |
| And a target of 200 ms | 0.98 | 46,527 | 36.0 |
| 120 ms, and repeated transactions are not sent again | 0.98 | 3,491 | 21.1 |
| The same, of recent samples only, two runs | 0.98, 0.98 | 8,313, 12,131 | 28.8, 26.5 |
| That without the quota | 0.98, 0.98 | 16,854, 20,109 | 28.8, 26.2 |
| That without the refusal at a lag of 600 ms | 0.98, 0.98 | 7,455, 31,804 | 28.7, 31.5 |
| That with children on 60% of the uplink. The three rows above use 80% | 0.98, 1.00 | 9,675, 10,218 | 29.9, 25.0 |
| **60%, no refusal by lag, one decrease a second, and a repeated transaction needs no price** | 0.98, 0.98 | 2,820, 1,632 | 25.4, 24.3 |

The target matters most. A router queues 100 ms, so at 400 ms links drop packets and connections back off for seconds. On small machines at 10,000 tx/s the median lag is 25 ms.
The remaining p99 is the clients' backlog: 41,000 transfers beyond the base rate drain at about 1,700 a second.

The quota halves the unanswered requests. In a seeded test whose clients hold a backlog, the origins admit 2.4 times the capacity without it, and 0.83 times with it.

A lagging region does not show in the median lane of other owners. `mixed-sizes.json`, shortened to 45 s with its burst, made 0.71 to 0.76 blocks a second in overload.
Lowering the limit while the chain is slow and 15% of the lanes are held back gives 0.96, 0.91, 0.91 and 0.96 at the same throughput. With 30% of the lanes, it gives 0.78 and 0.89.

`TestLagLowersRateLimit` had admitted under 2,000 tx/s of a link's 6,000 for some seeds, because the limit fell in every tick while a queue drained. 16 seeds now admit
3,158 to 4,918, measured before the window below, and its floor is 3,000 again.

A limit that fell although the lanes were idle refused transfers after a start. It now stays. A seeded test shows that, and a whole chain's start was not measured alone.

## Nodes that fall behind

A node that was four blocks behind left the lanes. It then downloaded each block over one lossy connection, barely faster than the chain, and never came within the one block that ended its pause.

`thin-burst.json` at 1,500 tx/s, with a region of 23% cut off for 4 s, and 10 s later a pause of two validators that makes the quorum need it:

| Variant | Blocks/s | Longest gap, s |
|---|---|---|
| Before | 0.80 | 8.1 |
| Hints, up to 6 blocks behind | 0.90 | 4.9 |
| And a window that follows the acknowledged rate | 0.78, 0.82, 0.82, 0.80 | 5.0, 4.9, 5.2, 9.9 |
| Up to 9 blocks, and a pause ends at 3 | 0.78, 0.82 | 4.8, 5.3 |
| **Up to 15 blocks, and only the next two are assembled** | 0.95, 0.85 | 4.0, 3.9 |

The window gained no pace there. It cut what a returning node received for a backlog of 3 MB from 10 MB to 2 MB: each repair that timed out had already written up to 512 KiB.
A low threshold fails because all lanes drain in parallel, so the height rises only near the end.

## A very hot sender

A client with one request of 512 KB in flight needs each accepted within 1.25 s for 1,500 tx/s. On `hot-sender.json` they took 1 to 2.7 s, since submissions to many lanes shared
a few parents' congestion windows. Sending those of 4 KiB straight to the owner raised the chain from 1,756 and 1,687 to 2,028 and 1,873 of 2,500 tx/s. The p99 fell from 13 and 14 s to 7.7 and 10.2 s.

## Faulty proposers

On `small-offenders.json`, four withholders with consecutive turns cost ten timeouts, since the proposer of round 1 has round 0 of the next height. Not awaiting such a turn twice raised
the second half from 0.63 to 0.80 blocks a second. The same commit gives a proposer that has just voted 500 ms more in round 0, after rounds of `jisoo.json` had failed by about 100 ms. Its gain was not measured.

## A host without spare CPU time

42 virtual nodes that share three cores (a temporary patch) make a block a second at 3,000 tx/s, lose a site for 10 s, and then stayed slow. Clients repeat what has waited for 5 s,
and a fifth of the lanes' bytes were such repeats, because a batch from the node's own site never counted as replicated.

| Variant, each with those above unless not kept | Blocks/s, whole run | From 18 s after the return | p99, s |
|---|---|---|---|
| Before | 0.76, 0.75, 0.65 | 0.65 | 5.0, 5.3, 6.4 |
| The limit falls whenever the chain is slow (not kept: 2,396 tx/s) | 0.98 | 1.12 | 25.9 |
| A later tip proves the copy | 0.82, 0.82 | 0.76, 0.82 | 4.4, 4.7 |
| **A slowdown adds no lanes for lag, and [halves the active ones](../../docs/design/mesh-and-lanes.md#load)** | 0.91, 0.87 | 1.00, 0.94 | 4.2, 4.6 |

## Results

Blocks a second; p99 from submission to commit in seconds. The worst key signed every block, except for `rolling-restarts.json`: 88% before and 99% after.

| Layout | Before | After | Commit of the second run |
|---|---|---|---|
| `thin-burst.json` | 0.67; 53 | 0.99; 46 | `9d06247d` |
| `mixed-sizes.json` | 0.53; 36 | 0.88; 30 | `9d06247d` |
| `uneven-links.json` | 0.87; 21 | 1.00; 16 | Shortly before `dd72c76f` |
| `small-offenders.json` | 0.80; 16 | 0.87; 12 | `3282c6b0` |
| `rolling-restarts.json` | 0.99; 3.0 | 0.99; 2.7 | `437ddc4a` |
| `regional-cuts.json` | 0.99; 2.2 | 0.99; 2.3 | Shortly before `cf0efc0c` |
| `hot-sender.json` | 0.82; 38 | Only its short form, above | |
| `wide-lossy.json` | Not run | Not run | |

The pace scenarios, within their windows:

| Scenario | Real processes before, host 56 to 89% busy | Real processes at `5d1fd49e`, host 98 to 99% busy with other work | Virtual time at `5d1fd49e` |
|---|---|---|---|
| `cut-on-slow-links.json` | 1.00; 3.3 | 1.00; **6.7** | 1.00; 2.0 |
| `backlog-with-room.json` | 1.00; 2.9 | **0.73; 6.7** | 1.00; 1.8 |
| `overload-collapse.json` | 1.00, at 2,430 tx/s | **0.76,** at 2,417 tx/s | 1.00, at 3,188 tx/s |
| The same at twice its burst | Not run | 1.04, at 2,399 tx/s. The load reached only 3,461 of 6,400 tx/s | 1.00, at 3,389 tx/s |

At `437ddc4a`, with builds on the same cores too, all four failed as real processes, at 0.16 to 0.52. **The final code has not run as real processes on a quiet host.**

At `d6291da2`, `overload-recovery.json` on small machines keeps 1.00 in each window, carries 6,223 tx/s (2.4 MB/s) in its burst, and ends at a p99 of 1.7 s.
`dark-stake.json` ran only with 40 validators in virtual time: 1.00; 1.4.

## Tried, and not kept

| Option | Result |
|---|---|
| Deleting the rule for a halt with full downlinks, so that the lag is the only signal | `congested-bare-quorum.json` stalls for 59 and 61 s, instead of 18 and 21 |
| Replacing it by a decrease of the one limit whenever a block is late | 16 and 48 s. Blocks need their own bound |
| No timeout of an acknowledged entry while its lane is overdue at the origin | `mixed-sizes.json` with its burst: 0.89 and 0.80 blocks/s, against 0.71 to 0.76. It hardly reduced the repeated bytes |
| A sixth of the penalty for a parent that has delivered before | Suspect peers fall from 9 to 1, and the pace stays: 0.78 and 0.80 |
| Treating every late signer as slow once five of eight commits had one; treating all as slow | 0.78 and 0.93; 0.73 and 0.80. The quorum waits for data there, and not for precommits |

## What is left

- **A lane enters a region over one connection,** which carries about 50 kB/s at 1% loss over 250 ms. 24 lanes therefore end at about 1.2 MB/s. Beyond that, clients are refused.
  Striping a lane over several connections would lift the bound.
- A validator that fills its block with invalid transactions costs 3.3 s per turn on 20 Mbit/s, until it is distrusted.
- `congested-bare-quorum.json` still stalls for 17 to 21 s, until its thin nodes have downloaded the blocks that they missed.
- The p99 of `late-large-blocks.json`, 25 s, is its scripted halt, in which no block commits for 16.7 s, and the clients' backoff.
