# Double signatures that outlived the permanent pin

## Problem

After [the genesis hash became permanent](one-genesis-per-chain-id.md), five sequences still ended in a double signature or an obsolete mark.
Three had been argued to be unfixable, because a harmless history has the same inputs. That argument shows only that both histories get one answer.
A refusal in both is allowed, unless the harmless one must sign for the promise to resume. That holds for none of the five.

## A reset by 0.2.0 or 0.3.0

A backup from after a reset by 0.2.0 has no marks. A snapshot from between a reset and its undo by 0.3.0 lacks the later ones.
Each equals a current home, so the pin itself is now *unconfirmed*: its keys neither sign, migrate, recover nor export until `signer pin --latest-homes`.

| Option | Decision |
|---|---|
| Tell users to delete those copies | The former state. 50 slots were signed twice from a backup |
| Refuse only recoveries and restores | Rejected: a snapshot returns without a command |
| Confirm at the first start of 0.4.0 | Rejected: a snapshot's first start looks the same |
| Refuse to verify the chain, as for a wrong pin | Rejected: the confirmation would restart every replica, and stop the keys of other chains |
| Close every height until a statement | Built, with the minimum height that existed. A halted chain that needed the key resumed 1.5 s after the statement |

The confirmation must precede a rolling upgrade, and 0.3.0 drops unknown fields, so it is a revision of 2^32 or more. Clearing `allows_reset` instead
would have let a majority that missed the reset refuse the pin, and return to the former chain.

The cost: a cluster that ever used `pin --stop-signing`, or corrected a genesis under 0.3.0, has one more upgrade step, and a key with only earlier backups must rotate.

Tests: `TestSnapshotFromBeforeUndoSignsNoHeightAgain`, which signed slot 7/1/prevote twice without the change, and `TestRecoveryAfterResetOfSecondReleaseNeedsMarks`.

## The former chain of a relaunched key

A move now carries the pin and mark of every entry of the private key. The other entries arrive as removed ones, which makes their pins permanent, and
carries them on at the next move. A target that has pinned another genesis for one of those IDs is refused. `--stock` is refused for a record or an entry
of a Haltsafe genesis, since it would ignore the pin. Copying all of the source's pins was rejected: unrelated keys could then not move.
Tests: `TestFormerGenesisFollowsRelaunchedKey`, `TestKeyThatNamesItsGenesisRefusesAnother`.

## A CometBFT chain that is reset

Its genesis file can be pruned, too large for an RPC, or the same after `unsafe-reset-all`, so the trust root names a block instead, renewed every ten minutes.

| The RPC's chain | Answer |
|---|---|
| Ends below that block | Not followed. A node that is behind catches up first |
| Has another block there | Never followed |
| Has its first block above it | Followed after `--trust-rpc`, since the key may have signed that height after the renewal |
| Is pruned above it | Followed: [no signer could know](../limits/reset-without-record.md) |

A height without a hash was rejected: it leaves the heights since the last renewal open once the new chain has passed it. Refusing a relaunch above the root for
good was rejected: the chain's other operators decide that. `--trust-rpc` no longer lowers claim floors, which served only resets.
A key that moves to a cluster whose other keys follow that chain ID needs an RPC there that has its block.
The hash is left out while a replica of 0.3.0 is connected, because that release refuses a signed registry with an unknown field.
Tests: `TestMockChain/ResetChainGetsNoVoteAfterLostLogs`, `RecoveryToResetChainIsRefused`, `TrustRPCFollowsRelaunchAboveRoot`.

A model's review found four ways around these checks. The first and the last signed twice with the real binaries, after the loss of the logs.

| Way | Fix | Test |
|---|---|---|
| A relaunch had no block yet, so `resume --height 0` took it for a launch, and the key signed the halted height again | The genesis file's initial height is checked too, even by a replica that has followed the former chain | `TestMockChain/LaunchAboveRootNeedsTrustRPC` |
| Any failed request for the first block counted as pruning | Only the node's own error does | `TestRelaunchAboveStoredRootIsNotFollowed` |
| A root of 0.3.0 has no hash, which skipped the check for a relaunch too | That check needs only the height | The same |
| A state file from before a reset was imported. The root was a block of the new chain, and only the logs had the mark: 28 heights were signed again | The import raises the claim floor to the mark, and a floor above the chain excludes a launch. A trust root at the mark was rejected: one wrong file would stop every key of the chain | `TestMockChain/ImportedMarkSurvivesLostLogs` |

## Binaries of 0.3.0

Log version 4 makes a replica of 0.3.0 exit on an upgraded home, with the log unchanged (`TestThirdReleaseRefusesUpgradedHome`). Logs never travel between replicas, so
the rolling upgrade is unaffected. The tests of resets had let 0.3.0 read logs of this release, and now run its own replicas and nodes.

Its command line could resume on lost logs through one replica of its release, whose peers adopt the lease. Upgraded replicas now refuse its changing commands, which begin
only with a majority (`TestCommandLineOfThirdReleaseCannotResumeUpgradedMajority`). Checking adopted leases was rejected: it adds a rule to the protocol for one upgrade.
They refuse the connection, because `signer recover` takes a failed request for a lost replica. While two replicas run 0.3.0, they are a majority of that release.

## Wrong answers

- Status compared the minimum height with a height that is never below the mark, so it called a silent key signing. It now uses the verified height, and the registry's mark
  (`TestKeySignsNoOldHeightAfterReset`).
- An audit export reports what all listings lack. A listing without a segment, from a restored replica or from before that segment, cancelled the gap beside it. A clock that was set back
  hid one too (`TestAuditExportReportsEachGapOnce`).
- `--credentials` took a connected node for the migrating one by its name. It now needs a credential with both keys, and refuses otherwise (`TestMigrationRefusesAnotherConnectedNodeWithItsName`).
