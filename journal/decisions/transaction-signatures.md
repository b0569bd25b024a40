# Verifying 3,000 transaction signatures on every node

## Problem

Every node verifies every transaction. With 260 nodes on 32 cores the whole budget is 0.12 CPU-s per node and block, and
the library's batch verifier alone took 52 ms of it. It also has a cliff: after one bad signature it verifies the whole
batch one by one, so a proposer could nearly triple every node's cost with a single transaction.

## Where the time went

A batch checks `8·Σ z(R + kA − sB) = 0` with random 128-bit weights z. Per block that is one square root for each R and
each A, about 17 point additions for each R, and 32 for each A, whose coefficient has full length. A CPU profile of
the first version, for Zipf senders over 100,000 accounts, from the fastest run seen (28 ms; 37 ms is typical):

| Part | ms a block |
|---|---|
| Multiscalar multiplication | 12.5 |
| Square roots of R | 10 |
| Square roots of A (cache misses) | 2.3 |
| SHA-512 and scalar arithmetic | 3.3 |

The first two are inside the library and are needed for each signature or each distinct key, so this is close to the
floor for its public API. The second version, below, left that API.

## First version: merging and bisection

All of them use only curve25519-voi's exported point and scalar types.

Measured on an otherwise idle virtual machine (AMD EPYC), three runs each, builds with and without the cache alternated.
The machine's speed drifted by about 15% between runs. Microseconds a signature in a batch of 3,000, without the cache
(`go test -bench Verify ./internal/signature`):

| | Library | This package |
|---|---|---|
| All valid (the gain of merging) | 17.0, 19.0, 17.6 | 12.4, 14.3, 12.6 |
| One invalid (merging and bisection) | 44.3, 52.3, 49.1 | 19.9, 21.0, 20.1 |
| All invalid | not measured | 84.6, 91.8, 89.0 |

The cache alone, in ms for verifying and executing each of 60 different blocks (`go test -bench Block -benchtime 60x ./internal/app`):

| Accounts | Without | With |
|---|---|---|
| 100,000 | 43.2, 41.7, 42.0 | 47.5, 40.9, 39.2 |
| 1,000,000 | 56.8, 57.6, 46.9 | 44.4, 45.1, 43.2 |

I expected 9% from the cache. The medians give 3% at 100,000 accounts, which is within the noise, and the larger gap at
a million is partly drift: execution alone, which the cache cannot affect, also differed by a third in two of those
pairs. Repeating one batch, where every key hits, bounds the gain at about 13% (12.6 against 11.0 µs).

- **Merging equal keys.** About half of a block's senders are repeats. Their coefficients are added up first, so each
  distinct key costs one square root and one term.
- **Bisection.** The sum is linear, so a failed batch computes its first half and gets the second by subtraction. One
  bad signature costs one more batch. A budget of three batches then falls back to single verification, which bounds
  a block of only bad signatures.
- **A cache of decompressed keys**, direct-mapped, 32,768 entries without pointers. Only a sender's first appearance and
  evictions pay for the square root.
- **Signature checks come last in the mempool**, after the nonce and the balance, so a duplicate of a committed
  transaction or an overdraft costs no curve operation.

Tests compare every verdict with the library's single verification, including ZIP-215's 196 small-order cases.

## What did not help, or was not taken

- **Using this verifier for votes.** Validator keys never repeat within a batch, and the library's expanded keys already
  avoid their square roots. At 4, 20, 60, 135, 200 and 700 votes the two were equal within the noise of a busy machine.
- **AVX-512 IFMA.** This CPU has it, and eight-lane square roots and bucket additions would cut the two largest lines by
  an estimated factor of three to four. It was not built: it means hand-written field arithmetic in assembly, and a
  verdict that differs between CPUs forks the chain. A later prototype confirmed the factor, and was not kept
  ([thousand-validators.md](thousand-validators.md)).

## Second version: no square roots

The first version left `steady.json` at 0.083 CPU-s per node and block. `perf record -a -g -e cpu-clock` over all 403
processes, kernel included, on a loaded machine, about 20 blocks into a run. "After" combines two such profiles:

| Share of all CPU | Before | After |
|---|---|---|
| Square roots of R and A in transactions; after: recovering and checking both from the hint | 24% | about 3% |
| Multiscalar multiplication of transactions, with its scalar products | 23% | 33% |
| Vote signatures | 8.5% | 12% |
| SHA-256 of transactions, shards and state | 5.4% | 8% |
| Block store, mostly new pages of the page cache ([block-store.md](block-store.md)) | 4.7% | 2.9% |
| The runtime's monitor thread and scheduler | 6% | 7% |
| Heap sampling, which linking `runtime/pprof` had turned on | 1.1% | 0 |
| The 143 signer processes | 2.9% | 3.2% |

A square root takes 265 field operations to find and a few to check, and the sender can find it once for everybody. So a
transaction now carries a 32-byte **hint**. It is part of the scenarios' 200 bytes, in place of memo padding: a bare transfer
grew from 148 to 180 bytes. A transaction with a wrong hint is invalid, or anybody could give it a second hash.

Each step by itself, in ms to verify and execute one of 60 different blocks (`go test -bench Block/accounts=100000$
-benchtime 60x ./internal/app`). All six builds ran at the same time, five times, on a busy machine that was about 1.7 times slower
than when idle. In these runs the hint came on top of the 200 bytes.

| Commit | Change | Median | Range | Allocated, kB |
|---|---|---|---|---|
| `1f34f18` | First version | 72.0 | 69.3 to 79.1 | 1,233 |
| `2b8e420` | The hint is R's x coordinate, cast into curve25519-voi's point | 50.5 | 49.3 to 52.4 | 1,123 |
| `b876da4` | Scalar arithmetic of `filippo.io/edwards25519`; weights of 127 bits | 45.9 | 40.2 to 51.1 | 1,189 |
| `5f88e1d` | No cast: our bucket loop over the field type of `edwards25519` | 62.6 | 59.0 to 69.2 | 171 |
| `9a794d3` | The same over circl's `fp25519` | 48.2 | 43.0 to 49.7 | 171 |
| `8a0842f` | The hint is the sum of both x coordinates; no key cache | 43.7 | 38.2 to 45.6 | 183 |

The ranges of the third and the last step overlap those before them. The whole network, on an idle machine, alternated,
with no refused or unanswered request. The second row also has the page cache and heap sampling changes:

| `steady.json` | CPU-s per node and block | Decision p99, ms | Host busy |
|---|---|---|---|
| `1f34f18` | 0.089, 0.083, 0.081 | 397, 352, 345 | 66 to 74% |
| `2fc3636` | 0.062, 0.064, 0.060 | 343, 353, 328 | 49 to 52% |

- **The cast worked and was removed.** curve25519-voi cannot build a point from coordinates, and `edwards25519` stores the same
  limbs, so an `unsafe` cast joined them, with a check at start. But neither library promises its layout or its limb bounds, and the
  verdicts decide the state.
- **So the addition formulas and Pippenger's method are ours**, over a library's exported field operations. We still write no
  field arithmetic. Fuzz tests compare decoding and sums with curve25519-voi, and that library still makes every single
  verification, including the last step of each bisection. So a wrong sum costs time, unless it happens to have small order.
- **The field library decides the speed.** One addition took 331 ns with `edwards25519.Point.Add`, 220 ns with mixed addition over
  its field, 156 ns over circl's, and 148 ns inside curve25519-voi's AVX2 code (minimum of 15 runs, busy machine). We had expected
  circl to be twice as fast as the AVX2 code. Our loop only draws level, through 9-bit digits, a nearly free first point in each
  bucket, and no allocation.
- **One hint serves two points.** A second hint for A would make a transfer 212 bytes. But both squares are known, so the sum
  h gives xR = (h² + xR² − xA²) / 2h, and one inversion serves the whole batch. Missed keys had cost 5% of all CPU early in a run.
  The cost no longer depends on senders recurring, and the 6 MiB cache is gone.
- **Small batches lost.** The library's Straus method suits them better: 4 signatures took 0.39 ms against 0.16 with the cast, and
  12 took 0.48 against 0.32. Only the node that a client talks to has such batches, so we kept one method.
- **Profile-guided optimization showed no gain** on the block benchmark: 38, 42 and 47 ms against 27, 40 and 40, on a busy machine.
  Most of the time is in libraries' assembly, and the first build took 5 CPU-minutes. It was not tried on the whole network.

## What is left

Tables of multiples for votes were [built later](cpu-per-block.md), and so was our own sum of weighted scalars.

A block needs about 97,000 point additions of seven multiplications each. Not built, with estimates from operation counts:

| Idea | Estimate, of all CPU | Why not |
|---|---|---|
| Weights of 62 bits, as BLS batch verifiers use 64 | 7% | We first kept the curve's own security level, 125 bits, and later took 80 (below). |
| Sparse weights: 11 non-zero digits among 28, for the same entropy | 2% | Drawing them and the mispredicted branches take back a third. |
| Votes through this verifier, with tables of multiples for each validator's key | 2% | Half a megabyte of tables, and a second way to add. |
| Hints in vote bundles | 2% | Bundles grow by half, and a commit has no room for them. |

## Weights of 80 bits

The weights are drawn secretly for each batch, after its signatures are fixed. An attacker cannot search offline: each try is one block or batch sent to
one node, and passes with probability 2^-80. That is a different quantity from the curve's 125 bits against computation. The shorter weights remove a
sixth of the point additions. We did not time this change alone on a network; the table above puts it at about 5% of all CPU.
