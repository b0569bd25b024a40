# Resends by any holder

## Problem

[The promise check](promise-check-on-mesh.md) left four faults.

1. Only an origin sent a transaction again, so a follower's copy saved nothing.
2. A restarted origin dropped a refused transaction after 120 blocks, although its predecessor could still return.
3. An origin started its stream again only if none of it committed. While its own proposals took a little, restarted proposers lacked the rest.
4. A proposer skipped a checked transaction that no batch had brought for 8 blocks, and took its successor. A unit test confirmed this.

## Decisions

[The design](../../docs/design/pool.md#resends) has the rules. Rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How a holder sends | New entries in a stream of their own. Entries have no signature, so no message changes | Forwarding the original entries: each node would have to keep them, and their links may be just what proposers lack. Appending to the holder's stream: it would write to its disk, and report drops |
| Who sends | Everyone, with timeouts that each delivery restarts, and a random delay | A designated node, which may be the one that crashed. A request by proposers, which do not know what they lack |
| What triggers a stream | Its first valid transaction | Any transaction: a trickle that the application omits would resend the whole stream in each block |
| What is sent | That stream, and predecessors in other streams | The block that the holder would propose: after a restart of the proposers, every origin would send the same |
| A refused transaction of a restarted origin | It stays for 600 blocks, and leaves the stream after 8. Once it is valid, it is overdue | Withholding it until it is valid: sequences that alternate between origins would need a block each |
| A predecessor that no batch brings | The block carries its bytes | Waiting for good, which stops all other origins |

One rule therefore covers the first three faults. The origin's restart of its stream remains, for entries that its own pool has not released, and for a stream behind an omitted transaction.

An omitted transaction costs four rounds of resends by holders, since each timeout triples its age, and it then expires.

## Results

The recorder ran 14 nodes with an external application on three cores of a busy host, with seed 11 and twice the usual rate. Each row is one run of 170 s.

| Faults | Longest wait after the last repair | Violations |
|---|---|---|
| Mixed, before the fix below | 18.7 s | None |
| Only halts with restarts, power losses and lost origins | 15.8 s | One alarm, see below |

- The 18.7 s were one transaction whose predecessor was 6 blocks late. Proposers had refused it 8 times, and checked it only every 16 blocks. A further delivery now renews the checks.
- The 15.8 s were a backlog of about 11,000 transactions. Proposers that had not restarted also built blocks of a few hundred, so the likely cause is the time for rechecks.
- The alarm named 137 transactions of one follower. They were still in such a backlog when its disk was wiped and every node lost power, which is the stated limit.
  The checker excuses that only within 12 blocks of the acceptance, and the loss followed the twelfth. [A later check](promise-check-on-release.md#the-alarm-about-137-transactions) agrees, and found more causes of the wait.

A run with the built-in application (seed 5, 10 nodes, 130 s, the same faults, partitions and lost sites) had no violation, and a longest wait of 2.7 s.
It lost 16 transactions within the stated limit. No baseline ran beside these three; the earlier 33 s came from a busier host.

Without faults, the traffic did not grow. Each figure is one run in virtual time at server costs, with the built-in application.

| Scenario | Build | Transfers/s | Median node's kB/s | p99 of a transfer |
|---|---|---|---|---|
| overload-collapse.json | Before | 3,147 | 3,457 | 2.54 s |
| | After | 3,157 | 3,449 | 2.52 s |
| hot-sender.json, 40 s | Before | 2,262 | 666 | 15.5 s |
| | After | 2,479 | 725 | 11.6 s |

The second scenario sent 0.29 kB for each transfer in both builds.

## Wrong guesses

- I first let a resumed transaction rewind the checks within a block. It could then pass `CheckTx` because of a later one, and precede that in the proposal. It now waits for the next block.
- The first test with real processes passed without the fix in some runs. The likely cause is that restarted nodes still got the original batch from the follower.

## Open problems

- A holder resends only what its pool has released. Entries that wait for a missing predecessor are no copy.
- Sequences that alternate between origins, and that have been refused 8 times, become valid only a few at a time. [That is fixed](../bugs/alternating-sequences-stall.md).
