# Vote extensions

## Problem

Price oracles on the Cosmos SDK need vote extensions, and a governance proposal that enabled them for a later height stopped every node at once.
CometBFT puts the extension inside the precommit, and counts neither without the other. Here a vote group is one message with a bitmap of signers, the
signer stores certificates as the node's log, and a key's two nodes run two applications that extend differently.

## Options

Only the chosen ones were built. The others are reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| What guarantees a quorum of extensions | Every validator extends the decided block, whatever it precommitted. The sign bytes name no block, so the SDK accepts that | Counting a precommit only with its extension: the vote store, the signer's certificates and catch-up would each need a second notion of a commit |
| How they are signed | A request of its own, which one holder answers without a write | With the precommit, as for CometBFT keys: `ExtendVote` would delay the vote, and a key that precommitted nil or skipped could not extend |
| What survives a crash of all nodes | One file per node, replaced before `FinalizeBlock` | `ExtendVote` again after the restart: the application has committed that height, and ABCI forbids the call |
| A precommit without an extension | Left out of the last commit, as in CometBFT | Always keeping it: applications that compare the flags of both commits would reject the block |
| No quorum of extensions | No proposal until round 10 | Never proposing: lost disks would halt even an application that needs no quorum |

## What remains

Repair works only between nodes that decided in the same round. Validators that withhold extensions, and also make honest nodes decide in different rounds, can
therefore leave each round short of a quorum. The application then gets fewer from round 10 on.

## Measurements

*smoke* ran on 16 nodes and six cores of a shared machine, each with the built-in application behind a socket, and 2 KiB extensions. Runs alternated.

| Extensions | Blocks/s before the halt | Transfers/s | p99 of a transfer | First and fourth commit after the halt | kB per node and block |
|---|---|---|---|---|---|
| On, busier host | 1.00 | 277 | 20.2 s | 3.6 and 9.9 s | 214 |
| Off | 1.00 | 300 | 1.4 s | 1.3 and 3.9 s | 153 |
| On | 1.00 | 301 | 1.4 s | 2.5 and 5.1 s | 237 |
| Off | 1.00 | 299 | 1.5 s | 2.1 and 6.1 s | 143 |
| On | 1.00 | 299 | 1.4 s | 1.7 and 4.1 s | 243 |
| Off | 1.00 | 300 | 1.4 s | 2.1 and 4.7 s | 145 |

The first two rows are of an earlier commit. Every key signed every block in all six. After the halt, the p99 of a transfer was 2 to 33 s with extensions and 6 to 24 s
without, so I attribute it to the pool of external applications. I did not profile it.

## Failures and wrong guesses

- A run before those failed with 267 transfers a second. The test's `CheckTx` accepted nonces in any order, which the pool of an external application does not sort.
- The crash test first passed without the file. I blamed a locked block, which needs no `PrepareProposal`, and made the test reject proposals before
  the crash. It still passed: its selector had spared the standby, which supplied the extensions.
