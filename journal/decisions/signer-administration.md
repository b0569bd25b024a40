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
home and a key holder's certificate each give access to the keys, which docs/operating/signer-security.md states.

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

We then guessed that the syncs were still the largest part. A trace of one 12.2 s migration said otherwise: 3.8 s of scrypt
for the two admin homes in turn, 2.4 s for decrypting the same keys again and again on one core, 2.6 s of key writes, and 3.3 s
for some twenty exchanges of the registry and the status. Each row below adds one change to the row above it. The five builds
ran in turn, three times, on a shared machine (`BenchmarkImportAndMigrate/keys=600`).

| Commit | Change | Import, s | Migration, s |
|---|---|---|---|
| `f215e86` | | 5.0, 3.8, 3.7 | 9.3, 6.8, 7.5 |
| `bd9d6ba` | A home remembers the keys that it has read or written | 4.0, 3.1, 3.3 | 7.3, 5.3, 6.9 |
| `1260425` | Both admin homes run scrypt at once (no effect on an import) | 3.6, 2.3, 3.3 | 5.5, 4.0, 5.0 |
| `2848407` | One directory sync per batch, and parallel decryption | 4.1, 2.5, 3.8 | 5.4, 4.4, 5.1 |
| `2a7d8f0` | The command prepares once; equal registry entries are not encoded to compare them | 3.6, 3.1, 3.4 | 4.6, 4.0, 4.8 |

The first two gained in every round. The third gained nothing that this machine shows: 32 concurrent directory syncs already
shared their journal commits. It did reveal that a writer killed between a link and its sync left a file that counted as
stored, so opening a store now syncs its directory. The fourth gained 0.4 to 0.8 s of a migration, which is within the noise.

Not done: a lower scrypt work factor, which is the protection of a stolen disk; and one store identity for all homes, which
would save two runs of scrypt in `signer init` but let one home's identity decrypt the others. The three now run at once.

Most of the 40 s of the setup guide were its 120 `credential issue` commands. When credentials began to carry an endorsement by
the consensus key, each of those also ran scrypt. One command now issues them all.

On a live chain, 60 native keys moved in 2.9 s, near the three blocks that a claim needs, but 600 took 24 s with the host 89%
busy, and a replica grew to 568 MiB. No block was missed. [large-migration.md](large-migration.md) has the causes.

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
