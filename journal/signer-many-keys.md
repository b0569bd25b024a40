# One credential and one connection for many keys

**Problem.** A node had one key, one credential and one connection per replica. With 600 keys that made 3,600 connections, each with its own
proofs, and a halt proof cost every node and every replica a pass over all validators per key.

All figures are from four cores of a shared 32-core machine at a load of 45 to 110, with all processes on those cores. They are noisy upper bounds.

## Design

| Choice | Alternative | Why |
|---|---|---|
| A session per key, in a `session.Group` that shares only caches | One session with a table of keys | A key's requests, fences and claims stay independent, and the sessions' tests and simulator seeds keep their meaning |
| A batch of complete frames, which holds equal proofs once | One frame with a list of keys; one upload state per connection | If the key that carried a shared upload were fenced or removed, the others would wait a round trip. In a batch each frame names its own proofs. Only the height proof is uploaded by one key for all, and a replica asks again if it is lost |
| The certificate lists the keys, and a change is a new certificate | The registry maps a certificate to keys | Revocation and 0.3.0's checks work unchanged. The price is a reconnection per change, which the old connection covers |
| Recovery messages as parts of one payload, and one collector per node | A payload per key | A node's rate limits would drop the vetoes of its 600th key |
| Challenges and evidence verified off the connection's reader | In order, as for one key | One fenced key's evidence would delay all votes behind it. Requests for a veto stay in order |

**A wrong attribution signed twice.** The first version gave each received payload to the first validator of the sending node. Challenges and vetoes of
its other keys were dropped, and simulator seed 1096, a clone during a halt, signed twice. Each part now names its author, and the network must
report all keys of the sender. That version also delivered nothing among a node's own keys, so the simulated chains stalled.

## Votes

`haltsafe bench signer`, 60 keys with a primary and a standby, three alternated runs of 4 s. No request was refused or unanswered.

| Layout | p50, ms | p99, ms | Flushes per burst | CPU per answer, µs |
|---|---|---|---|---|
| A node pair per key, before | 11.8, 11.2, 10.9 | 16.8, 16.9, 14.0 | 2.4 to 2.5 | 223 to 238 |
| The same, after | 10.9, 11.0, 11.2 | 17.2, 14.7, 16.0 | 2.4 to 2.7 | 224 to 233 |
| One pair for all keys | 10.2, 10.3, 9.7 | 17.4, 15.8, 13.5 | 1.0 | 157 to 162 |

A step now takes one flush. The goal of a 9 ms p99 is missed here, where the flush alone had a p99 of 3 to 10 ms. It was not measured on a quiet
machine, on which the first row had 12.4 ms. The largest replica of the second row had 83 to 89 MiB instead of 63 to 67; other changes lie between
the two builds, and the cause was not looked for.

## Halt proofs

| Change | Before | After |
|---|---|---|
| A replica decodes, verifies and tallies equal evidence once (`BenchmarkHaltProofsOfAllKeys`, 2,000 keys, three alternated runs) | 11.3 to 13.4 s, 10.9 GB allocated | 0.43 to 0.54 s, 0.32 GB |
| A challenge whose storing changes nothing is read once for all keys (`BenchmarkGenesisWithManyKeys`, one run each) | 18.2 s | 11.7 s |
| Keys that accept the same kinds of attestation share one selection (the same) | 11.7 s | 6.7 s |
| No proof is evaluated without bundles on a live chain | | Not timed |

A filter pass per key remains, so the work is still quadratic, at about 0.1 µs per key and validator. In the second benchmark the node with 600 keys
sends 13 payloads.

## Statuses

A live migration of 600 keys on one pair of nodes missed two or three blocks. We expected the command's repeated reads of all keys to be the cause,
but they were 5 to 8% of the profile. The JSON of the statuses that replicas push to nodes was 38%, and the votes waited behind it.

| Option | Per status of 2.7 kB | |
|---|---|---|
| JSON | 21 µs to encode, 61 to decode | |
| CBOR (fxamacker/cbor) | 13 and 23 µs | Not adopted: a new dependency for a factor of 2.3 |
| A template for the fields that keys have in common | The same encoding, and one decoding per batch | Chosen. No block was missed in two runs, and the slowest vote took 470 to 720 ms instead of 1,550 |

The first templates were not shared, because the remedy of a fence names its key. The command still reads all keys at each step.

With a synthetic chain and the same client, three alternated migrations took 4.9, 6.4 and 4.7 s with replicas that had neither batches nor templates,
and missed 3,000 to 4,800 precommits. With both they took 4.3, 4.5 and 4.2 s and missed none.

## A migration of 600 keys during a halt

One node held 600 keys with 60% of the power, two other validators stopped, the keys moved, and 25 s later one of the two returned. With 200 keys the
chain resumed after 6.6 s. With 600 it had not resumed after 30 s, and the node took 3.4 GiB: every attestation, record reply and status listed the
pending claims of hundreds of keys. One run each:

| Change, added to the earlier ones | Result |
|---|---|
| The node repeats handover commands every 250 ms per 32 keys | No resumption in 115 s; node 1.2 GiB |
| Frames hold each list once; an attestation is combined in linear time | No resumption in 40 s; 167 keys moved; node 500 MiB |
| A filter runs once per list, not once per run of equal lists; statuses share the stored claims too | Resumed after 20 s; largest replica 782 MiB |

Commands still carry their lists, and each retirement's signature covers their JSON.

## The registry

A registry of 128 entries or more travels as the keys and credentials that differ from what the receiver probably has, with the digest of the whole.
The receiver rebuilds the sender's exact registry or asks for it, so no partial one is ever merged, and a witness still gets a signed whole.
Merging a partial registry would have been simpler, but a crash could then leave a pin without the revocations that preceded it.

With 10,000 keys and no nodes, in three alternated runs, together with the templates and one directory listing in place of a lookup per key file:

| | Before | After |
|---|---|---|
| `signer status` | 1.26 to 1.70 s | 0.84 to 1.14 s |
| `signer credential issue` | 2.6 to 2.9 s | 2.0 to 2.1 s |

Each change still rewrites and rereads `registry.json`, so it stays linear in the keys. Skipping the second listing of missing keys in an exchange
broke an older admin home, which learns of them through another replica's concurrent exchange.

With 2,000 of those keys voting each second on five nodes, a replica used a quarter of a core and the last vote of a block took 22 to 29 ms (one run).
With all 10,000 starting at once, three replicas and five synthetic chains on the four cores, only 2,000 signed after three minutes. That run had no
templates, and was not repeated.
