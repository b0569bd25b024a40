# Changing a running cluster

## Problem

Keys, certificates and stock nodes must be added and removed with no restart, while a replica is down, and in a way that
a restore does not quietly undo.

## Options

| Option | Why not |
|---|---|
| Files that the operator copies to each machine | Three edits per change, and a forgotten replica still accepts a revoked certificate |
| Entries in the protection log | A wiped log would lose the key list, and the log has no leader to order them |
| A mergeable registry in every home | Chosen |

Each entry has a revision, removals leave a tombstone and a revocation is permanent, so copies merge in any order.
Replicas exchange the whole registry when they connect, and key holders fetch the private keys that they lack. Replacing
a replica then needed no mechanism of its own: it is a new certificate in an empty home. The price is that the admin
home and a key holder's certificate each give access to the keys, which docs/signer-security.md states.

## What must not be in it

"This key has never signed" is true once. In the registry it would be replayed to every replica that returns from a
backup. So it is a one-time command that names the running processes, or a record written into the logs of a cluster that
is stopped beside its admin home.

## Stock keys have no chain to name their signer

Each of these came up while writing the commands, by asking what a repeated or misdirected one would do.
`TestStockMigrationNeverGivesTwoSigners` and `TestExportRetiresKeyAndImportKeepsMark` run the last three.

| Sequence | Would give | Rule |
|---|---|---|
| `--prepare`, then a node's RPC shows the target a new commit | The target unfences while the source signs | The target holds the key retired until the history arrives |
| Migrate A to B, then A to C | Two signers with the same history | An export records its destination |
| Migrate A to B and B to C, then repeat A to B | B signs beside C | A delivered export is never sent again |
| Import, sign, restore everything, repeat the import | The old state file unfences the key at its old mark | Only the first import unfences; later ones just raise the mark |

These rules live in the registry, so they hold as long as one copy of it is current, the admin home's included.

## Six hundred keys

Each key file takes two syncs in each home, and they were done one after another. Writing 32 at a time took an import of
600 keys from 20.8 to 21.9 s down to 8.2 to 9.6 s, and a migration from 24.7 to 27.8 s down to 12.9 to 15.8 s (alternated
three times, on a heavily loaded machine).

## Rotation found two faults

A test that rotated the certificates of all three replicas in a row hung for its whole minute.

1. A refused connection was redialed after a second. A rotation refuses the old certificate on both connections of a
   pair, and two rotations close together left a replica with no peer. The delay now starts at 10 ms and reaches a second
   only if refusals repeat.
2. A vote accepted during that gap was never forwarded again, unless the same connection repeated the request. A
   replica now forwards its open votes whenever a peer connects.

On a localnet of 12 validators, rotating every kind of certificate, restarting each replica, replacing one and migrating
four keys left no operator key out of any of 50 commits. Killing a whole cluster and running `signer recover` at once cost
two blocks.
