# The pool on lanes

## Problem

The relays' mempool tested for the kind of application in about 36 places, and most of its lines forwarded, backed up and took over transactions.
Lanes give every node every transaction, so that work goes away. In exchange, every node handles all 10,000 transactions a second.
[The design](../../docs/design/pool.md) has the rules.

## Decisions

Rejected options were reasoned about, not built, unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Structure | One ledger of items, log and drops, and a policy for each kind of application | A pure state machine in the mesh's loop: signatures, `CheckTx` and disk searches all block, and votes share that loop |
| Work for each transaction | One SHA-256, which proposals and execution reuse, and one map entry | Indexing by sender at every node: 2.1 µs more, on 0.9 |
| Order in a block | Fees decide what enters, arrival the order | Sorting by fee, which splits every run of a recipe |
| Links, with nonces | Ignored. The origin resends what blocks pass over | Waiting for predecessors, which delays unrelated senders |
| A node that joins a busy stream | The origin names its settled entry, once per block | Releasing an entry when one of its transactions commits: a shared transaction would reorder. Asking a peer: another protocol |
| Replays, without nonces | A search of the store for a late entry, and before the first `CheckTx` | The filter of 65,536 commits, which trusts the stated height beyond that |
| Other origins' transactions at an orderly stop | A separate file, which is never sent | The node's own log: after an upgrade, 260 nodes would each send everything |
| An omitted backlog of a whole block | An equal share for each stream | Skipping the omitted ones: an application that only pauses would then get them out of order |
| Load balancers | A refusal waits up to 600 ms for a predecessor | Delaying every acceptance until all nodes have the transaction |

## Cost

`BenchmarkBlock`: 10,000 senders, one core of a busy machine, the worse of two runs, in CPU nanoseconds per transfer.

| Every node | | The next two proposers also | |
|---|---|---|---|
| Signature | 9,543 | State and account | 1,072 |
| Hash | 325 | Removal from the account | 1,059 |
| Insertion, lookup and removal | 657 | Selection | 481 |

## Overload

overload-collapse.json at twice its burst (6,400 transfers of 1,000 bytes a second), in virtual time at server costs. Each figure is one run, from 20 to 45 s.

| Variant | Blocks/s | Transfers/s | Unanswered |
|---|---|---|---|
| First version | 1.00; 1.00 | 1,862; 1,840 | 27,545; 16,836 |
| A repeated transaction that other sites probably have is not sent again | 0.80 | 1,882 | 5,669 |
| A congested node admits nothing behind a nonce gap (chosen) | 1.00; 1.00 | 3,146; 3,182 | 303; 0 |
| Both (`2eb6c1c7`) | 1.00; 0.88 | 3,194; 2,711 | 1,034; 6,252 |

Repeats were 30% of the lanes' bytes, so they were the first guess, and a symptom. Fees vary, so a node refused a cheap nonce and accepted its
expensive successors. In one sample those were 97% of the pool. They kept the lanes' price up, and their clients repeated them. Without the repeats,
blocks took transactions from batches that no node retained any more, and had to be fetched. The run at 0.88 had one lagging node, and is not explained.

overload-recovery.json, with its burst moved to 12 s, had 1.00 blocks/s in every window at 260 small machines. It committed 5,654 transfers a second
in the burst, and had a p99 of 1.74 s from 16 s after it. That run preceded the rule for gaps.

## Mistakes

- A proposer verified its whole backlog before a block: up to 870 ms on a busy core. It now verifies at most 512.
- The lanes admitted 95% of `max_block_bytes`, and proposers fill 94%. A backlog never shrank, and 3 of 4 accepted cheap transfers waited over 10 s.
- Behind a load balancer, the 16th of 24 sequences was refused. The likely cause, which a unit test reproduces, is two origins' entries arriving in
  reverse. A refused item is now checked again after a later one passes, and all 24 were accepted.
- `omitted_backlog.py` passed with 7 of 20 refusals, because omitted transactions counted as a backlog until a block overtook them.
- The pool skipped an entry that another had named as settled, so a lane's owner could hide it.

## Open problems

- A transaction that waits longer than proposals can name its batch, about 10 s, travels with the block. Many at once make a slow height.
- An origin with an external application rechecks all origins' transactions after each block, as CometBFT does.
- A refusal by an external application takes up to 600 ms, and holds one of the RPC's check slots meanwhile.
- A lane's owner checks only the size of an external application's transactions.
