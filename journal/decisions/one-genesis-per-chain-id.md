# One genesis for each chain ID

## Problem

A vote names its chain ID and not its genesis, so two chains with one ID share their slots. Release 0.3.0 supported such a reset: it copied each
key's mark to the registry, asked for `--former-height` where a record was incomplete, and could undo the pin. More than a dozen bug entries repair
that mechanism, and three expected failures still showed double signatures with the real binary:

1. All replicas returned to snapshots from between the pin of a reset and its undo.
2. A key was recovered with a copy of the admin home, and its old cluster returned to pin a reset.
3. A key returned from a home with no trace of the former genesis.

The cause is shared. A claim on the chain fences every earlier process of that chain, so a restored home needs no mark. No message of a new chain
bounds what a key signed for the former one, so there the mark must be final, and no copy of a home can prove that.

## Options

| Option | Sequences left | Decision |
|---|---|---|
| Always ask for `--former-height` | 1, 3 | Rejected: the number is unverifiable, and one too high silences a key |
| Make the pinned hash permanent | 3 | Built |
| Also put a digest of the genesis in each new chain ID | 3, on existing chains | Rejected: existing chains keep their IDs, so the signer must accept any form |
| Also refuse every key that names no genesis | None | Rejected: it ends imports from CometBFT, tmkms and Horcrux, and recoveries of homes of 0.1.0 |

Only the second was built; the other rows are reasoned.

## What each change gains

- The permanent pin removes sequences 1 and 2: `TestRefusedResetLeavesKeySigning`, `TestLostClusterRefusesResetAfterRecoveryFromCopy`.
- The genesis hash in records and backups narrows sequence 3. I expected to add it to both formats, but both had it: `metadata.genesis_hash`, and
  the registry in a backup. The gaps were in its use. An import to a cluster without a pin dropped the hash, a recovery could cross two hashes, and
  `key remove` accepted a backup from before the pin. See `TestKeyThatNamesItsGenesisRefusesAnother` and `TestRemovalNeedsBackupThatNamesGenesis`.
- Without the undo, the log keeps no second copy of each key's record.

## The correction before the first block

| Condition | Sequence that it refuses |
|---|---|
| No replica shows a height above 1, or a mark above it | An ordinary reset |
| No lock at height 1 | The key's precommit completed block 1, and the signer never saw the commit. Two corrections would also drop that lock |
| A majority has a complete record of each key | The cluster was restored from before the launch, and has seen no block either |
| No recovery is recorded, and no key of the chain was removed | The key signed elsewhere, or its record is no longer reported |
| The replicas run | Stopped homes may be earlier copies. This also deleted a second reader of the log |
| `--never-launched` | The cluster was down from before the launch, and a copy of its admin home was recovered elsewhere |

My first design had no flag. But the last sequence leaves complete, unrestored, empty records, so truthful commands would have signed twice
(`TestClusterLostBeforeLaunchRefusesCorrection`). Each replica repeats the first two checks, for a precommit between the command's check and
its delivery. If a majority refuses the pin that way, their genesis can be pinned again.

I considered requiring empty records, which needs no marks at all. It would refuse a launch that fails in rounds of nil votes, as when the
application rejects every proposal, which is a typical reason to correct a genesis.

The cost: a wrong pin cannot be corrected on a cluster with an imported or reused key. The relaunch runbook therefore pins first.
A first pin is unrestricted, and entries for CometBFT chains are ignored, so a chain that continues another above every mark can keep its ID.

## Homes of 0.3.0

Marks and stated heights keep their form, since replicas of 0.3.0 share the registry during an upgrade. A stated height still applies only to other
genesis hashes: their maximum would silence a key whose reset was undone. A replica that missed a reset still follows it.
`signer recover` refuses a home that records a change of genesis, where it used to ask for a height. Repeating the pin on running replicas ends
that record, since no undo can follow. `signer restore --registry` stays, because backups of that release must open.
See `TestHomeWithResetKeepsStatedHeight`, `TestHomeWithUndoneResetSignsOnItsChain` and `TestKeySignsNoOldHeightAfterReset`.

## What remains

- A key from a file or home that names no genesis signs for whichever is pinned first: [no signer could know](../limits/reset-without-record.md).
  Likewise, a home from before a correction has no trace of the votes for the corrected genesis, if its own genesis is launched after all.
- Five more sequences were left here, and [have since been removed](pins-of-earlier-releases.md): a snapshot of 0.3.0 from between a reset and its undo; a reset that its
  command line pins; a relaunched key that moves without its former pin (15 slots signed twice); a backup from after a reset by 0.2.0 (50 slots); and a CometBFT chain
  that is reset while the logs are lost (40 of the first 90 heights). I had rejected a refusal for the backup, because it strands keys after a harmless `--stop-signing`.

## Reproductions of earlier bugs

Two needed adapted copies, with unchanged checks. `slash_results_unreadable` corrects its genesis, now on running replicas with `--never-launched`.
`migration_drops_mark` needs a reset, which release 0.3.0 now pins for it.
