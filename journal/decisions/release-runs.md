# The suites that CI leaves out, on release 0.4.0

## Problem

CI runs a few small scenarios and 300 simulator seeds. The other scenarios and the 216 reproductions of earlier bugs had last run before the final
changes to lanes, catch-up and `signer status`. A model that wrote none of the product ran them again, once each.

## Method

`cd36e75b` has the release's product code. `170862fa` lacks three later changes to the lanes' credit, the catch-up budget and readiness in `signer status`,
and some smaller ones. All runs shared one 32-core machine with CI, at a load average of 40 to 260, so no wall time is a benchmark.
Runs in virtual time used the default costs: one core of `server` for each node. *Shared* is the layout with all of a site's keys on one node.

## Results

| Suite | Commit | Method | Result |
|---|---|---|---|
| The 96 scenarios with under 70 validators and 1,000 tx/s, outside `pace`, with one key per node and shared | `170862fa` | 89 in virtual time; the 7 with a clone on real processes | 192 of 192 pass |
| The same, shared | `cd36e75b` | The same | 96 of 96 pass |
| `scripts/scenarios.sh DIR small`, one key per node | `cd36e75b` | Real processes | 60 of 60 pass |
| `test/upgrade` | `cd36e75b` | Real processes of each release | 17 of 17 pass |
| `haltsafe simulate`, the first 500 seeds of each thousand from 77001000 | `170862fa` | | 1,000 of 1,000 pass |
| The same from 78001000 | `cd36e75b` | | 4,500 of 4,500 pass |
| The reproductions, with [the ported copies](promise-check-on-mesh.md#the-ported-reproductions) | `cd36e75b` | Real processes | 207 of 216 pass: see [below](#the-nine-reproductions-that-did-not-pass) |

The upgrades continue a chain, a cluster of CometBFT keys and an exported key from each of 0.1.0, 0.2.0 and 0.3.0. A chain of 0.3.0 also upgrades
at a halt height with 20 pending transfers, and its signer upgrades one replica at a time without a missed block.

The large scenarios ran in virtual time on `cd36e75b`. None had a conflicting signature or a fork.

| Scenario | One key per node | Shared |
|---|---|---|
| `seventy-return` | Passes; worst key 99.4% | Passes; 99.4% |
| `migration-600` | Passes; 100%, keys moved in 2.8 s | Passes; 100%, 2.0 s |
| `adverse/large/many-keys-migration-faults` | Passes; 98.9% | Passes; 100% |
| `jisoo`, `steady` | Not run | Pass; 100% |
| `dark-stake` | Not run | Passes; 100% |
| `million-accounts` | Passes; 100% | Not run |

Not run here: `jisoo-internet`, `seventy-return-internet`, `rate-steps`, `thousand`, the files for several machines, `scenarios/pace`, and any large scenario on real processes.

### The large scenarios on real processes

They ran afterwards, once each, on the same product code and an otherwise idle 32-core machine, with their data in memory. The two smallest ran together.
[Another entry](one-host-figures.md) has the figures of the first two rows.

| Scenario | Result |
|---|---|
| `jisoo`, `jisoo-internet` (at `0c157cb3`) | Pass, three times each, on another machine |
| `seventy-return`, `seventy-return-internet`, `dark-stake` | Pass |
| `steady`, `million-accounts` | Pass; worst key 100% |
| `adverse/large/many-keys-migration-faults` | Passes; 98.8% |
| `migration-600` | **Fails.** Its 1,200 nodes had no block after 3 minutes. 0.3.0 had started in 154 s. The cause was not looked for |
| `thousand` | **Fails.** Its 2,003 processes reached height 1, and not 2, in 3 minutes, at a load average of over 1,000 |
| `rate-steps` | Passes; 100%. It keeps 1.00 blocks/s up to 5,000 tx/s. Its unchecked steps of 7,000 and 10,000 have a p99 of 4.7 and 28 s |

## The nine reproductions that did not pass

None shows a loss, a fork or two different messages for one slot. Three were expected: `known_k43_silent_replica` and `expired_lease_keeps_chain_halted`
fail as on 0.3.0, and `k01_two_copies_claim` counts the [two signatures of one message](nonce-claim.md) that a nonce claim allows. The other six were repeated to find their causes.

| Script | First result | Cause | Repeats |
|---|---|---|---|
| `old_cluster_signs_after_recover` | The key missed 14 of the last 30 blocks | **A regression**, described below. The old cluster signed nothing | 7 of 12 fail; beside them, 1 of 10 on 0.3.0 |
| `replaced_never_final` | Set-up error | **A new refusal.** About 1.2 s after a sync from a snapshot, the follower had no lane, and refused at once. Its 5 s of waiting had probably run out during the sync | 8 of 12 first requests are refused. A retry after 0.3 s succeeded in 6 of 6, and the check then passes |
| `k65_empty_blocks_in_backlog` | 223 accepted transfers seemed never to commit | The script searches only above the `height` of the answer to `broadcast_tx_batch`. In an overload, that answer can now come after the first transfers have committed. In each failed repeat, all pools were empty, and the sampled transfers were `committed` at every node | 13 of 16 fail. A copy that searches from before the request passes 8 of 8 |
| `takeover_drop_unrecorded`, already a weaker copy | Still `pending` after 180 s | The copy expects a drop after 120 blocks. Since the [resends](resends.md), a restarted origin keeps such a transaction for all 600 | With a longer timeout, 3 of 3 report and log `expired` after 600 blocks. In two others the transaction committed |
| `paused_node_executes_twice` | Timeout after 290 s | Its four attempts take about 230 s, since the lanes limit its bursts, and the host was saturated | 2 of 2 pass at a load average of about 50 |
| `archive_loses_history` | Set-up error | Probably a refusal that the client does not retry: the repeats' was `node is catching up`, just after the archive's start | 10 of 12 pass, and 2 have that error |

### A lease that lapses soon after a nonce claim

The script recovers a CometBFT key, and at once stops the replica to which its only node is attached for over ten blocks. On 0.3.0 the winner of an election is the
incumbent, and regains the lease with a tagged claim. The winner of a nonce claim becomes the incumbent only after 50 heights, so it claims from the start,
and again whenever a claim misses its commit. The key has a thousandth of the power, so its precommits were probably often late on this host.

| Binary | Height of the first lease | Blocks missed after the stop |
|---|---|---|
| 0.3.0, eight runs | 81 to 178 | 15 to 21, and once 46 |
| 0.4.0, eight runs | 39 to 101, and once 229 | 31 to 67 |
| 0.4.0 with the old cluster left down, eight runs | 39 to 115 | 13 to 66 |

Five of those 16 runs of 0.4.0 ended while the key still had no lease. The rule is unchanged, and its cost is a known issue.
