# Proving a height to a replica

## Problem

A replica must know the validator set and the key's claim at every height that it signs, from a node that may lie. A claim that is verified once
is not enough: a node can withhold the next one from the old cluster.

## What travels

| Option | Result |
|---|---|
| CometBFT's `light` package | It refuses even an adjacent header after the trusting period, so a long halt would stop signing. Not built |
| A Merkle path per key, and validator sets only when they change | The header's `ConsensusHash` covers one encoding of the engine state, whose proposer priorities change with every block. Splitting it changes the hashes of existing chains. Not built |
| **Header, commit and that encoding, once per cluster. The claim table follows from the previous one and the block's claims** | Chosen. The whole table travels only when the replica asks |

`BenchmarkVerifyHeight`, on one core of a busy machine: 33 KB and 3.9 ms at 200 validators, 163 KB and 20 ms at 1,000. The plan had
expected 1.9 and 8.7 ms, for the commit's signatures alone. Nodes upload the proof as soon as they commit, so it is verified during the block interval.

## Verified types

`proof.Height`, `Certificate`, `Halt`, `Lock`, `Claim` and `Handover` have only unexported fields, and the safety core takes nothing else. The
session selects attestations with the same filters that the replica applies, so the two cannot disagree on what counts.

No header names the validators of the next height. Each attestation therefore signs that set's hash, and is invalid for any other set.

## What went wrong

| Defect | How it showed | Fix |
|---|---|---|
| A retirement is signed as JSON. Once all remembered requests were over 16 heights old, an empty slice encoded as `"memory":{}`, and after decoding as nothing | Generated scenarios: a migration during a late halt stalled with all power online. 6,500 simulator seeds had passed, because their chains were short and commands crossed no encoder. The first guess, that a retired key attests from neither cluster, was wrong | One encoding for both. The simulator now encodes migration commands, and ages a fifth of its halted migrations |
| A node showed the genesis file's validators before a deferred `InitChain` replaced them, and the replica trusted those | The ABCI conformance test got no first block | No view before `InitChain` |
| The node chooses the next validator set, and so could have 10,000 signatures verified under a lock that all keys share | Reading | The current validators must vouch for a larger set first |

## A table that only grew

A restarted replica needs the whole claim table in one frame of 8 MiB, and each key rotation adds an entry of up to 750 bytes. By arithmetic,
about 11,000 keys would have stopped every restarted signer for good.

| Option | Objection |
|---|---|
| Larger or several frames | The table is also copied and hashed in every block with a claim |
| Hash former keys separately | Bounds the proof, but not the state |
| Drop the oldest beyond a count | Once the table is full, a long-standing validator loses its claim as soon as it is jailed |
| **Drop all former keys when there are over 7,500 entries** | Chosen. It happens at most once in 2,500 new keys |

At first a returning key started again at sequence 1. Starting above every earlier number would have touched each use of "predecessor plus one". Instead a
replica that sees its claim missing or replaced leaves its groups, and enters none up to that number again. That allowed a replay; see
[custody-claims.md](custody-claims.md).

## An outdated trust root

At first a replica could only skip directly from its root, and otherwise asked for `signer pin`. The simulator granted every such request, which
hid the cost: with real processes, a restored backup stalled the chain after a third of the keys had changed. A replica that distrusts a proof now
names its root's height. The node appends the headers that it already keeps for catch-up, leaving out those that a quorum can skip. The simulator pins no more.

## No trust on first use

An unpinned cluster believed its first node, and so did one whose old log held only the genesis hash: a forged chain can name that hash.

| Option | Objection |
|---|---|
| Trust the first node, and advise a pin | What there was: an unsafe default |
| The node supplies the genesis file that has the recorded hash | Only for upgraded clusters, and a file can exceed a frame |
| Several nodes must agree | One credential can open many connections |
| `credential issue` pins the file that it finds in the node's home | Works only on one machine, and hides the decision |
| **`signer pin` is required, and status names it** | Chosen. It also removed the verifier's special cases for the first proof |

An application may replace the validators in `InitChain`, and no header proves the state of height 1. Asking a node for it would be trust on first use
again, so `pin --proxy-app` runs `InitChain` on the administrator's own instance.

Merging the two copies of the header check showed another fault. The cache of verified heights was ordered by a proof's first height field, and the
decoder takes the last. With repeated fields one node could evict the current height for all keys.

## A wrong pin

The promise check upgraded a chain in mid-height, and pinned a wrong genesis file with the right chain ID while the replicas were stopped. Only the
command checked the marks, and it can ask only running replicas. At their start they took the pin for a relaunch and dropped every lock and claim.
After the corrected pin, all the power was online and counted as restored, so the chain stayed halted (2 of 2 runs).

| Option | Objection |
|---|---|
| The command reads the logs of stopped replicas | It cannot read a replica that is down on another machine |
| The relaunch keeps the old state, for an undo | A change to the safety rules and to the log format |
| The replica exits | A remote replica must run in order to get the corrected pin, and other chains would stop too |
| The replica ignores the pin and signs | A log of format version 1 has no root to sign from, and a replaced replica would adopt the wrong pin later |
| **The replica does not adopt the root, verifies no height, and says so** | Chosen. Packages `safety` and `proof` are unchanged |

The registry stores `--stop-signing` with the pin, and keeps it while the root advances, for a replica that has missed the reset. The decision is per
chain and precedes the activation of any key: otherwise an unused key would bind the chain to the pin first. The command now compares with the
replicas' genesis hash instead of the registry's, so the correction needs no flag.

The first draft let any key's genesis hash override the log's root. A key that returned from before a reset would then have relaunched the current keys.
