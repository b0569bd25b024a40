# Serving unmodified CometBFT nodes

## Problem

Privval has no request IDs, no retry after an error, and no way to say "not yet". The node holds its consensus mutex
while it waits. Each temporary condition of a replicated signer has to be expressed in those terms.

## No majority: stay silent

The plan was to close the connection so that the node would retry. Its source shows why not: `ReadMessage` and
`WriteMessage` drop a connection only on a timeout, so after an EOF the node spends its 50 retries on the dead socket
until a ping fails. Silence works better. The node times out after 5 s, drops the connection, and asks again on the next
one. The front end keeps reading while a request waits, so it sees the drop and redials at once.

The same reading gave a free spare. A node accepts one signer at a time, so a second replica's connection waits in the
accept queue. That only works with no deadline before the first request: otherwise the queue fills with dead connections.

## Fenced: silence deadlocks, and so can an error

After a cold start the key needs a new commit, seen over the node's RPC. A node that waits for a signature makes no
progress, so silence would never produce that commit. An error frees the node, but loses the vote for good, and if the
chain is halted and needs that vote, it stays halted.

The front end cannot ask the node which case holds: `consensus_state` needs the mutex that the waiting node holds.
`validators` does not. So it adds up the power of this cluster's fenced keys. At a third or more the chain cannot be
live, and it stays silent until the halted-chain proof completes. Below a third it refuses, and the node follows the
chain. The remaining gap is a chain that is halted for another reason and needs a smaller key: that node must be restarted.

## What was inferred, and is now tested

`test/stock` runs v0.37.18, v0.38.27 and v0.40.1. It reads the signatures from each node's own consensus log, so nothing
sits between node and signer.

| Inference | Result |
|---|---|
| A node repeats a request that gets no reply | Yes: every version resumed after 12 s without a majority |
| v0.37 ignores an extension signature | Yes |
| The extension can be left out of the reply | Yes, with 20 KiB extensions on v0.38 and v0.40, above v0.38's 10 KiB limit |
| One public key reply can also satisfy v1.0 | Not built or tested; v1 is not supported |

## The first request of a new key

The far-future bound is relative to the highest height that the cluster has signed on that chain, so the first key had
none, and one bad request could disable it. Demanding a verified commit, as after long downtime, would stop a chain
whose `initial_height` is large at its first block, and every node attached without RPC. So the front end refuses only
when the node's own RPC shows a block more than 10,000 heights lower.

## Imports

A state file at height 0 looks like proof that a key is new, but `unsafe-reset-all` writes the same file, and tmkms and
Horcrux create it whenever theirs is missing. It is refused. The format is never detected either: a tmkms precommit has
step 2, which FilePV's numbering reads as a prevote, and that leaves the precommit's slot open.

Horcrux 3.3.2's `state import` accepted a state file in the exported form, and the two files that it then wrote were read
back with the same mark. The tmkms format has been tested only against samples, not against tmkms itself.
