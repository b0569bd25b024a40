# A signer runs beside one previous release

**Problem.** 0.3.0 let replicas of 0.2.0 stay in a cluster during an upgrade. That took a second signature on every relayed
registry, a conversion in each direction, four guards in the commands, and three rules in the lease. At least eight journal entries
are bugs of that mode, and two had no fix: [no lock for CometBFT keys](../limits/stock-lock-in-rolling-upgrade.md), and
[a key stopped for an election vote](../bugs/election-in-mixed-cluster.md). No test checked that a rolling upgrade misses no block.

| Option | Result |
|---|---|
| Keep the mode, and fix both bugs | Tried for 0.3.0: no change reaches two old replicas, which are a majority |
| Keep only the administration protocol at version 2, for status | Not built. Status exchanges registries, so the conversions would stay |
| Start both protocols at version 3 | Chosen. An upgrade from 0.2.0 stops all replicas, so a CometBFT key waits about 70 blocks. A Haltsafe chain is at a halt height anyway |

The refusal is in the TLS handshake, so no frame of 0.2.0 reaches a state machine. Both ends name the upgrade step.
A refusing replica counts as running. Otherwise `signer recover` would have taken a live cluster of 0.2.0 for a lost one.

**What the refusal cannot do.** Two replicas of 0.2.0 remain a majority, with that release's bugs, until they are stopped.
A separate cluster on 0.2.0 shares no connection with this one, so wiping it stays an upgrade step.

**What looks dead, and must stay.**

- `KnowsElections` is still sent. A replica of 0.3.0 holds no election without it.
- `allowsKind` keeps the schedule that was chosen for 0.2.0. Copies on 0.3.0 follow it, and another schedule could sign nil beside their block.
- A witness of 0.3.0 stored `version_2_signature` in `relayed.json`, and stored files refuse unknown fields. Only the reader keeps the field.
- The decoders of registry versions 1 and 2, `identity_alias.go` and `stock_upgrade.go` serve stored data.

**The rolling test.** `TestRollingSignerUpgradeMissesNoBlock` stops each replica of 0.3.0 with SIGTERM, lets blocks pass without
it, starts the new binary, and changes the registry. It reads every commit. The key must not be needed for a quorum, since
every commit would then contain it by definition. CometBFT's usual test settings do not wait for a small validator, so that
chain skips its 5 s commit timeout once all precommits are in. The test takes 7 s for a native key and 19 s for a CometBFT key.
As a control, stopping two replicas at once made both fail within the first step.

**Release numbers.** `haltsafe version` printed the toolchain's pseudo-version, because no commit has a tag, and the manual named
releases by hash. The number is now a constant, and the pseudo-version follows it as the build.
