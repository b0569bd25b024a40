# Verifying 3,000 transaction signatures on every node

## Problem

Every node verifies every transaction. With 260 nodes on 32 cores the whole budget is 0.12 CPU-s per node and block, and
the library's batch verifier alone took 52 ms of it. It also has a cliff: after one bad signature it verifies the whole
batch one by one, so a proposer could nearly triple every node's cost with a single transaction.

## Where the time goes

A batch checks `8·Σ z(R + kA − sB) = 0` with random 128-bit weights z. Per block that is one square root for each R and
each A, about 17 point additions for each R, and 32 for each A, whose coefficient has full length. A CPU profile of
the final code, for Zipf senders over 100,000 accounts, from the fastest run seen (28 ms; 37 ms is typical):

| Part | ms a block |
|---|---|
| Multiscalar multiplication | 12.5 |
| Square roots of R | 10 |
| Square roots of A (cache misses) | 2.3 |
| SHA-512 and scalar arithmetic | 3.3 |

The first two are inside the library and are needed for each signature or each distinct key, so this is close to the
floor for its public API.

## Changes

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
  verdict that differs between CPUs forks the chain.
- **Sending R's x coordinate in the transaction** would replace its square root by a few multiplications, and still fit
  in 200 bytes. The library has no way to build a point from two coordinates.
