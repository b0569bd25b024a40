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

## A later look at the two missed targets

Eight cores of one busy machine. Neither attempt changed the product.

- **`signer status` with 10,000 keys** took 0.70 to 0.93 s in 18 runs, and up to 1.16 s just after the keys' generation. Its largest steps are the replica's
  encoding of each template, the decoding of the replies, and the reports, at 80 to 140 ms each. We skipped the encoding of a template that `reflect.DeepEqual`
  found equal to the last, and made fewer copies of the reports. That was slower: 0.81 to 1.07 s in nine alternated runs.
- **`shared-nodes`** had a median of 8.5 to 9.5 ms and a p99 of 11.6 to 16.9 in six runs, against the target of 9. A replica's largest cost is the proof of each new height,
  which one thread verifies in about 1.6 ms. Spreading it like a polka could save 1 ms, and was not built.

## On an idle machine

A 32-core AMD EPYC virtual machine with no other work, and three alternated runs of `19ed8f80` and of the changes in `67a8fa63`.

**`signer status` meets its target, and did so before.** Each run started three replicas from `signer init` and `key generate k{1..10000}`, waited until they
were ready, and timed the command five times, all under `taskset -c 0-3`. In a profile on a busy machine, a third of the command's CPU time was page faults. So it
now keeps its copy of a status on the stack, sizes the list of reports once, sorts pointers, and hashes a key's ID far less often. These were measured only together.

| Median and range of 15, s | Before | After |
|---|---|---|
| Wall time | 0.63 (0.59 to 0.73) | 0.59 (0.51 to 0.67) |
| The command's system time | 0.27 (0.22 to 0.33) | 0.19 (0.15 to 0.25) |

The gain in wall time lies within the earlier range. The largest remaining steps are the decoding of the replies, the replica's encoding of a template per key,
and the listings of the key directory.

**`shared-nodes` misses its target on an idle machine too.** We had blamed the busy one. Six runs, on eight cores, with no request refused or unanswered:

| The log is on | p50, ms | p99 of prevotes | p99 of precommits | p99 of a flush |
|---|---|---|---|---|
| The disk, 4 s | 9.6 to 10.5 | 9.9 to 11.1 | 12.9 to 14.5 | 1.2 to 2.4 |
| `/dev/shm`, 3 s | 8.7 to 9.9 | 9.1 to 11.3 | 11.6 to 13.4 | 0.2 to 0.5 |

The guess about the height proof was wrong too. It is a replica's largest cost, but the benchmark's nodes send it 20 ms before they ask, so spreading it over threads cannot
change this row, and it was not built. Prevotes wait for no verification, and exceed 9 ms even with the log in memory. No single step explains that. On a busy machine a node spent
about 1.3 ms of CPU per burst, over half of it in flushing its 60 sessions, which precedes both the requests and the results. Reaching 9 ms would take both a
shorter path through the sessions and the polka's verification during the flush, which needs tentative locks and so changes the signer's rules.

Before this run the manual had these figures, from eight cores. The rows of `f992b8d` are in [signer-speed.md](signer-speed.md#fourth-pass-the-cost-of-the-polka).

| Three alternated runs | `c6c18ec` | 0.2.0 |
|---|---|---|
| p99 with two nodes per key, ms | 12.4, 12.4, 12.3 | 14.9, 13.1, 12.5 |
| p99 with one node, ms | 16.7, 17.0, 16.6 | 17.6, 17.0, 16.8 |
| Signatures/s at saturation | 49,936, 53,525, 51,437 | 50,751, 60,600, 60,985 |
