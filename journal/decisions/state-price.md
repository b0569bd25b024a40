# The price of state, hostile blocks, and accountable stake

## State

Full blocks of transfers to new addresses add 11,000 accounts a second at a fee of 1 each: 512 MiB in 24 minutes, on every node.

| Option | Result |
| --- | --- |
| A fixed creation fee, or a minimum balance | Either too low to matter beside a supply of 10^14, or it refuses every existing client that pays the minimum fee to a new address |
| Deducting a charge beyond the signed fee | The sender no longer knows what a transaction costs |
| A cap on new records per block | A result then depends on the position in the block, which the mempool cannot foresee |
| **A fee that doubles with each 100,000 records of excess growth** | Chosen. Constant within a block and slow across blocks, and unchanged for ordinary use |

These were reasoned, not measured. With a budget of 10^12 tokens a sender adds about 2.3 million records before the price
stops it, and after that the state grows by 20 a block, some 60 MB a day. Undelegating everything replaces one record by another and is
exempt, so no price can lock stake in.

## A block of bad signatures

One run of `BenchmarkVerify` at 3,000 signatures on a busy machine: 6.8 µs each if all are valid, 13 with one invalid, 145 if all
are. Tuning the bisection cannot get below one single verification each, about 40 µs. Making such a block invalid would put
signature checks before the prevote. But an honest proposer includes no bad signature at all, so under rules version 2
execution ends at the fourth, and the rest of the block keeps its nonces. The search then costs at most four bisections.

A block of a million empty transactions was valid too. A block now holds one transaction per 100 bytes of its size limit.

## Downtime

Rejoining the set cleared a validator's window. Not clearing it was the obvious fix, and is not enough: the window was indexed by
height, so a silent validator that has power at 40% of the heights, in step with the window, never exceeds a limit of 50%. Each
window now has its own index, which advances only while the validator has power.

## The last validator

An empty set would end the chain, so the last set stays in force, but its stake used to unbond regardless. Refusing the last
undelegation does not close this, because the set also freezes when its last member is jailed. Unbondings that begin while it is frozen
now count from the block that unfreezes it. They are a suffix of the queue, so the queue stays ordered.

## Events

Two events for each of 3,000 transfers would be allocated and stored for every block, although they only repeat the
transaction's bytes. They are derived from the bytes and the result code when a client asks. Only rewards and commission, which
depend on state, are stored.
