# Validity from the state alone

## Problem

Nodes keep about 150 blocks, and a node with an old or empty disk restores a snapshot. Such a node must judge every later block
exactly as the others do, or it votes nil where they do not, and a large group of them stalls the chain. Three things in
CometBFT's design depend on history or are not authenticated. All three were found by reading, before any test ran.

1. **Evidence** states the offender's power, the total power and the block time at the offence's height, and is checked against
   the stored validator set of that height, up to 100,000 blocks back. Duplicates are found in a local database.
2. **Proposer priorities** are not part of `ValidatorsHash`. A peer that serves a snapshot could alter them, and the restored node
   would expect the wrong proposer at every height.
3. **The last commit's round** is not part of `LastCommitHash`. Its signatures bind it, but catch-up skips those, and the round
   reaches the application.

## Options for evidence

| Option | Cost |
|---|---|
| Fetch old validator sets after a snapshot | Every node stores 100,000 heights of sets and headers, against a window of 150 blocks |
| Keep a log of power changes in the state | Grows with every delegation; a cap would let an offender flush it |
| Accumulate past sets in a Merkle tree, with a proof in the evidence | Exact, but no longer CometBFT's evidence type, which RPC clients decode |
| Keep only former validators and offenders in the state; state powers as of inclusion | One entry per key that left or offended. The powers are not those of the offence |

None of these was measured; the choice was by size of state. The last one is built. The built-in application slashes by the offence's
height and ignores the stated power. An external application that slashes by the stated power gets less from an offender who
withdraws stake before the evidence commits; docs/reference/abci.md says so.

## ConsensusHash

It hashes the whole encoded state (with the claim table's cached hash in place of the table), the block's claims and the last
commit's message. Listing fields one by one would invite the same omission again. One committed header now authenticates a snapshot,
and `TestRejectAlteredStateProof` alters priorities, the proposer and the parameters in turn.

## A hazard in early signature checks

The application starts verifying a block's signatures when it arrives, and files the verdicts under the header hash. A proposer can send
one header with two different lists of transactions. Verdicts for the wrong list would let a forged transfer execute on some nodes. The
executor therefore compares the transactions with `DataHash` before it starts the checks, and caches that work by block pointer, not by hash.

## Claims and evidence are not flooded

After genesis or a halt every key claims at once. Flooding 1,000 claims to 1,000 nodes is a million deliveries and as many signature
checks. Only a proposer needs them, so the origin sends its items to at most four upcoming proposers, again after each block until
they commit. Every node still verifies each claim once, in the block.
