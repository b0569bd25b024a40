# Does each node fault's test fail on the first release?

## Problem

Seventeen faults of the node (D) and six of ABCI (E) were reproduced on 229d78f and then fixed. A test written after a
fix proves little unless it fails without it, for that reason and not for a missing field.

## Method

Each Go test was copied onto 229d78f and run there once. Where it named something that the release lacks, the name
was dropped or stubbed: the mempool's fee field, `IsCurrent`, drop reasons, and `LockForCommit` as a no-op. The proxy test got
the released proxy in front of one node. The mempool, proxy, ABCI and damage tests were taken from the commits that added them.

Scenarios ran on the released product code under the newer test network: 85867cb with 20933b6 and 6903968 applied, which
touch only `testnet` and its commands. The release has no `misbehave` event, so a patch made the same two nodes misbehave.

| Row | Test | On 229d78f |
|---|---|---|
| D1 | `rpc` `TestTransactionBeforeItsPredecessorHasNoResultYet` | Reports code 5 at height 1 for a transfer that succeeds at 2 |
| D2 | `stale-read.json` | validator-4 answers at height 25, and 3.6 s later at 13 |
| D3 | `test/ecosystem` `TestNodeThatCannotSyncRefusesAndNamesTheRemedy` | The resumed node answers a balance query 40 blocks behind |
| D4 | `rpc` `TestReplayOfPrunedTransactionIsNoFailure` | The error for a pruned transaction names no heights |
| D5 | `mempool` `TestEveryAcceptedTransactionCommitsUnderOverload` | Accepted transactions wait over 40 blocks |
| D6 | `mempool` `TestNonceGapHarmsOnlyItsSender` | Another sender gets "mempool is full" |
| D7 | `mempool` `TestReapByFeePerByte`, `TestOneSenderCannotFillThePool` | Arrival order; one sender holds all 32 MiB |
| D8 | `mempool` `TestTransactionAboveTargetSizeIsProposed` | The 800 KB transaction is left out |
| D9 | `app` `TestSyncStateAbove512MiB` | A true snapshot of 15 million accounts gets `REJECT` |
| D10 | `test/catchup` `TestReportAndFetchDamagedBlocks` | No start: "application is at height 24, above the block store at 20" |
| D11 | `test/ecosystem` `TestFirstBlockWaitsForGenesisTime` | Commits before `genesis_time` |
| D12 | `misbehavior/false-reachability.json` | Height 6 commits 6.2 s after 80% of the power went dark, 0.2 s after half of that returned |
| D13, empties | `execution` `TestBlockOfAMillionEmptyTransactionsIsInvalid` | The block is valid |
| D13, bad signatures | `app` `TestSearchForBadSignaturesIsBounded` | Searches out all 9,001 |
| D13, parity | `misbehavior/bad-shards.json` | 0.57 blocks/s, and 5.2 to 5.3 s for each such turn. Now 1.06, and at most 1.23 s |
| D14, peers | `test/admin` `TestIdlePeerSocketsLeaveDescriptorsForCheckpoints` | The node exits at its checkpoint: "too many open files" |
| D14, HTTP | `rpc` `TestIdleClientsDisplaceNeitherHealthCheckNorSubscriber`; `test/admin` `TestIdleClientsDoNotBlockHealthCheck` | The node's `/healthz` gives 503; the signer's times out |
| D15 | `signer/wal` `TestUnwritableLockFileIsNotReportedAsLocked`; `node` `TestLoadConfigNamesTheInvalidKey` | "locked by another process"; an empty file loads |
| D16 | `testnet/control` `TestProxyGivesWholeRepliesAndAnnouncesEachSwitch` | A healthy node's reply ends in "unexpected EOF" |
| D17 | `mempool` `TestTransactionSentToPastProposersIsSentAgain` | The transaction never reaches the proposer |
| E1 | `test/abci` `TestCallApplicationAsCometBFTDoes` | `InitChain` precedes `OfferSnapshot` |
| E2 | `mempool` `TestConsecutiveSequencesAreAcceptedAcrossCommits` | Sequence 31 is refused |
| E3 | As E1 | After an update to 1,500,000 bytes and 10 gas, the limits stay 2,097,152 and none |
| E4 | `catchup` `TestContinueRestoreAfterChunkFails` | One refused chunk starts a second restore, which the Cosmos SDK aborts |
| E5 | As E1 | The proposer gets no `ProcessProposal` |
| E6 | As E1 | Power 9 instead of 5, and a time 2.85 s late |

The tests of `test/admin` ran from this tree against the released binary, with `signer pin` as a no-op. The test of the
handover at shutdown, the second half of D5, uses a mechanism that the release lacks, and was not run there.

## What this found

- `bad-shards.json` passed on the release, because `live` allows 30 s between blocks. It now also requires `pace`.
- The test of D9 built a manifest, which the release does not have. The new one syncs a real state through ABCI alone.
- A first try at D12 passed on the release, because the patched liars also dropped their own votes, so that no quorum of
  precommits existed. With nodes that only lie it fails, and with honest nodes it passes. `precommits-before-outage.json`
  with one lying standby failed in three runs of three.
