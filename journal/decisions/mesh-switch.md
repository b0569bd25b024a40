# Deleting the relays

## Problem

The node had two data paths behind a build tag: relays with forwarding and erasure-coded chunks, and [the mesh](mesh-and-lanes.md). CI ran only
the first, every change to the node had to keep both working, and consensus had rules that only one of them used.

**`437ddc4a` is the last commit with the old path**: `internal/gossip`, `internal/mempool`, the relay topology of `internal/p2p`, and
`experiments/dissemination`, which compared three designs on it. Build it without `-tags mesh` to run the relays. Release 0.3.0 has them too.

## The mesh was still slower on a saturated host

At the switch, `jisoo.json` as real processes on a saturated 32-core host was worse than with 0.3.0. Three runs of each, with the mesh at `ad877e4f`:

| | Blocks/s | CPU per node and block, ms | Host, % |
|---|---|---|---|
| Mesh | 0.68, 0.68, 0.76 | 158, 163, 144 | 93 |
| 0.3.0 | 0.79, 0.87, 0.93 | 126, 110, 103 | 82 |

The mesh held its pace until a site returned at 72 s, and then stayed at 0.4 blocks/s for 80 s. The relays went although that was not fixed.

## What went, and what does its job

| Deleted | Now |
|---|---|
| Relays, neighbors, their address book and dialer | `p2p/overlay`. It reads the stored addresses of 0.3.0 |
| Aggregators, bundles and inventories | [Feeds](vote-flood.md) |
| Chunks, early bodies and the block-size controller | [Recipes](recipes.md). The shard hash stays, since old block IDs contain it |
| Polls and collectors | [Waves](statement-waves.md) |
| Forwarding, backups and takeovers | [Lanes and the pool](pool-on-lanes.md) |
| Congestion and withholder flags in consensus | The rules for late precommits, and reputation after two failed turns |
| The expiry of queued messages | Nothing: the mesh's windows bound its queues |

## A congested primary

On the relays, a congested primary told its standby, which then proposed first. The options were to port that message, to delay a primary whose
downlink is full, or to do nothing. `scenarios/adverse/congested-primary.json` limits four primaries of twelve validators to 2 Mbit/s, under 4.8 Mbit/s
of transactions. Real processes on twelve busy cores, one run each:

| | Blocks/s | Longest interval, ms | Worst key, % | Transfer p99, ms | Refused; unanswered |
|---|---|---|---|---|---|
| 0.3.0, with the message | 1.00 | 1,290 | 100 | 1,488 | 82; 48 |
| Mesh, with nothing | 1.02 | 1,134 | 100 | 2,510 | 38; 17 |

A recipe is small, so a primary that is still current can spread it over a slow link. One that has fallen behind proposes nothing, and the standby's
250 ms cover it. So the mechanism went, with `RoleOverride`. The mesh's higher p99 was not investigated.

## `p2p.max_peers`

Every earlier `node.toml` has this key, and an unknown key is an error. Refusing it would stop each node at the halt height, when all operators are
waiting. It is still read, and has no effect.

## Tests that had stopped testing

- `TestValidatorThatAwaitedASnapshotRepeatsNoTransaction` needs a node that holds a committed transaction while it waits for a snapshot. On the mesh, a node
  follows lanes only until it learns that it is behind: in one run it held two of six, and after later changes none in ten starts. The test now gives it
  the payments in its own log.
- The vote store's thresholds and bounds were tested only through `gossip`. They have their own tests now.
- A forging lane owner was tested in halves, with a fake pool and with fake lanes. The joint test failed until its chain committed blocks, and
  the forger had ten seconds to reach its own lane. Which of the two it needed was not examined.

## What running everything on the mesh found

- `adverse/disks-in-rounds.json` crashed a node in virtual time. On a full downlink, a lane's repair cancelled its candidate, and then found no source.
- A node served clients 1.7 s after its start, and refused their transactions for lack of a lane. A submission now waits during the first 5 s.

## Later comparisons with 0.3.0

`jisoo.json` as real processes, three alternated runs each. Each comparison had another 32-core machine, so compare only within one.
Several changes landed between the rows, and the table does not separate their gains.

| Mesh at | Blocks/s | 0.3.0 | CPU per node and block, ms | 0.3.0 | Transfer p99, s | 0.3.0 |
|---|---|---|---|---|---|---|
| `290a46c1`, first 130 s | 0.77, 0.92, 0.93 | 0.92, 1.00, 0.99 | 140, 114, 114 | 107, 88, 90 | 14.8, 5.2, 6.2 | 9.3, 2.5, 3.3 |
| `ad877e4f` | 0.68, 0.68, 0.76 | 0.79, 0.87, 0.93 | 158, 163, 144 | 126, 110, 103 | 29.0, 18.6, 8.3 | 27.7, 21.0, 10.3 |
| `12e53818` | 0.83, 1.00, 0.99 | 0.75, 1.01, 1.01 | 124, 102, 103 | 129, 87, 88 | 8.9, 3.9, 3.5 | 58.7, 3.1, 7.9 |

Other tenants slowed the first pair of each row. The worst key signed every block on the mesh, except for 98.4% in the second run at `ad877e4f`.

## Figures before the last tuning

`haltsafe scenario run scenarios/jisoo.json` runs 403 processes. These are three runs of each version, alternated, on a 32-core AMD EPYC virtual machine.
Other tenants slowed all runs but the last of 0.3.0, and each version failed its pace in the first two. [An earlier comparison](#later-comparisons-with-030)
at `12e53818` made 0.83, 1.00 and 0.99 blocks/s. 0.3.0 counts RPC errors as unanswered.

| | `92f9c7bc` | 0.3.0 | Target |
|---|---|---|---|
| Worst key, % of blocks | **99.2**, 100, 100 | 99.4, 100, 99.4 | 100 |
| Blocks/s | **0.69, 0.86, 0.93** | 0.87, 0.87, 0.97 | 0.99 |
| Submission to commit p99, s | **11.9, 6.0, 6.4** | 14.6, 18.7, 7.0 | 2.5 |
| CPU per node and block, ms | **148, 122, 113** | 113, 110, 96 | 70 |
| Refused submissions | 15,687, 3,843, 4,125 | 7,465, 9,622, 768 | |
| Unanswered submissions | 15,459, 1,748, 2,495 | 4,708, 8,612, 7,030 | |

These figures of [the data path](../../docs/design/mesh-and-lanes.md) are from whole nodes in virtual time, one run each:
`scenario virtual scenarios/pace/peak.json --machine small`, with 260 nodes. The row at 3,000 tx/s shortens it to 25 s.

| Offered tx/s | Commit | Committed tx/s | Blocks/s | Worst key, % | Submission to commit p99, s | Median; busiest core, % | Refused; unanswered |
|---|---|---|---|---|---|---|---|
| 3,000 | `383a46bd` | 2,986 | 1.00 | 100 | 1.7 | 29; 47 | 0; 0 |
| 7,500 | `ffefbe59` | 7,514 | 1.00 | 100 | 2.0 | 59; 73 | 0; 0 |
| 7,500, through a cut, a site's power loss and its return | `ffefbe59` | 7,492 | 1.00 | 100 | 2.4 | 59; 76 | 7; 456 |
| 10,000 | `ffefbe59` | 10,016 | 1.00 | 100 | 2.3 | 72; 86 | 8; 0 |
| 10,000, through the same faults | `ffefbe59` | **9,830** | **0.94** | 100 | 3.5 | 73; 90 | 337; 451 |

The targets are 10,000 tx/s at 0.98 blocks/s, every vote, and a p99 of 2.5 s, or 4 s through faults. The rows omit the first 8 to 10 s.
At 10,000 tx/s, a returning site needs [more than the cores can spare](failovers-under-load.md#roofline-of-a-return-at-10000-txs), and costs four blocks.
