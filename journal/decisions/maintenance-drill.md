# Site maintenance from the manual alone

**Problem.** Can an operator who is new to the project service a site and upgrade a signer without a missed block? A model that had read
only the README, the changelog, the manual and the help tried it, and read the source afterwards.

## Method

Real processes on four cores of one busy machine, with a network namespace for each of three sites, no added delay and no transactions. Five validators, of which
the operator's two have 30 of 105 units of power, so that the chain would commit without them. Sites 1 and 2 have a key holder and the primary or the standby, and site 3 the witness.
A key has missed a block if the next block's `last_commit` lacks its precommit for it, as another operator's node reports. Each row is one run.

## Results

| Run | Steps | Heights | Missed by either key | Audit record |
|---|---|---|---|---|
| 0.4.0 to a copy of itself, both keys on each node | For sites 1, 3 and 2: `check-stop --site`, SIGTERM, 8 to 10 s down, start, `status --wait` | 119 | 0 | 650 signatures verified. With a later export, it has both precommits of every height. A line with an edited height is refused |
| 0.3.0 to 0.4.0, one key on each node | Replicas w, a and b, 4 s down each. Then all nodes, at halt height 82 | 102 | 0 | 352 signatures verified, from height 29 on |

The manual did not say whether replicas of 0.3.0 work beside nodes of 0.4.0, so the first run used one release. Two later runs had a single replica of 0.3.0:

- On a chain of 0.3.0 whose nodes switched first, it kept signing under rules version 4, also after a restart. Vote extensions and nodes with many keys were not tried, so the manual still requires replicas first.
- On a new chain of 0.4.0, its keys stayed fenced until it was upgraded. The command line of 0.3.0 refuses that genesis file, but that of 0.4.0 pins it. This is a known issue.

## What misled

| Observation | Change |
|---|---|
| Status said `nodes primary, primary: not connected`, once for each key | It lists a node once |
| `check-stop` called a running replica "unavailable", because the command had selected it | It says "selected too" |
| `--site` with a node's `--p2p` address matched nothing, since the node connects from another address of its machine | The error and the runbook name the source address |
| The runbook's "install the new release" could be read to cover the nodes, which would then connect to no peer | It excludes them |
| With both key holders on 0.3.0, `check-stop --site` says `No` for either data center, and the runbook gave no next step | Ask with `--replica`, and leave the nodes running |
| The set-up page had no path for a new chain, nor the `CHAIN HALTED` of its first seconds | It has both |
| The audit record's `step` is a number, four commands were 24 entries, and the time under 0.3.0 has no gap after the upgrade | The page explains each |

**Wrong guess.** A restarted key holder had few or no signatures in an export without gaps, which looked like a loss. The other key holder had released them, and the export had every precommit.
