# Changing rules on a running chain

## Problem

The first release could not change a rule. The application hashed the layout of its header struct, the genesis hash was
that of a struct's JSON, and the engine hashed its state's protobuf, so one added field gave every node another hash for
old blocks. Several fixes had to change rules: downtime windows, unbonding, block time, claims, block coding.

## Options for the activation height

| Option | Why not, or why |
| --- | --- |
| A height in `node.toml` | Two operators who type different heights fork the application state. Every node that ever syncs needs the number, for good |
| A height in the genesis file | Changes the genesis hash, which signers and peers use as the chain's identity |
| A height compiled into the binary | Serves one chain only |
| An upgrade transaction with a vote | Needs governance, and an external ABCI application has no such transaction |
| **The header names the next block's rules** | Chosen. A commit is already a vote of more than two thirds. Followers, snapshots and replay learn the height from the chain, and there is no setting to get wrong |

A binary always proposes its newest version, and prevotes any header from the version in force up to its own. The lower
bound matters at an upgrade in mid-height: keys can be locked on a block that the old binary built, and that block must stay
valid. The version applies to the block after the header, so that "which rules apply" is a property of the state and never of
an unvalidated block.

The price: a validator that installs a release with new rules early has its proposals refused until two thirds have it. The
halt height exists so that nobody does.

The version sits in the header's `version.app`, which the first release left at zero; CometBFT's light client requires
`version.block` to stay 11. Version 1 is encoded as zero or absent everywhere, so old hashes are unchanged without a second
encoder. The application's header began with a format number that was always 1; it is now the rules version, and each
version appends its own struct.

## The test

Killing real processes at a random moment reaches "locked, and one height apart" only sometimes. `test/upgrade` instead
builds a 60-line observer into both trees, which records each signature and kills a signer at the instant that its precommit is
durable but not yet handed out. Three of four keys are then locked on a block of which no precommit exists outside the
signers' logs, and the test requires that exactly this block commits after the upgrade.

Three changes without a migration each made it fail: a field added to the application's header, a genesis field without `omitempty`, and another
checksum polynomial in the signer's log. The second passed the restart, because nodes cache the genesis hash, and failed only when a new node synced.
