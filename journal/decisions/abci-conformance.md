# Following CometBFT's calls

## Problem

A Cosmos SDK application showed six departures from ABCI. `TestCallApplicationAsCometBFTDoes` now runs one scripted application under both
engines. On 229d78f it shows five of them in one diff; the sixth, the mempool lock, depends on timing and has its own test.

## When to call InitChain

It must not precede a snapshot, but a new node does not know whether it will need one.

| Option | Verdict |
|---|---|
| A state-sync setting, as in CometBFT | A wiped validator must return without an operator |
| A separate phase before the node starts | Needs a second network host, and has no RPC for the whole download |
| At the first proposal | A wiped validator that proposes round 0 calls it before it hears a peer |
| When a peer has block 1 or a quorum is reachable | Chosen |

The node runs on the genesis file's validators until then. If `InitChain` replaces them, the node starts over in the same process, which
was simpler than changing a set within a height in consensus, gossip and the signer. The signer gets no view until then: at first it did, and
its replicas kept the replaced set as their root of trust, so the chain never started. Placeholder validators never form a quorum, hence a
30 s timeout. A wiped node that is isolated for that long and then needs a snapshot stops, and asks for a restart of both processes.

## Power and time of an offense

CometBFT reads them from its stores. Here evidence lives 100,000 blocks, nodes keep 3,600, and a synced node keeps none.

| Option | Verdict |
|---|---|
| Validators without the block prevote nil | Halts the chain if a third lack it |
| Evidence carries the header, commit and validators | Exact, but 25 KB an item and a new block format |
| The full history in the state | The state is hashed, and sent to the signer, at every block |
| A bounded history in the state | Chosen: about 2 KB of times, and 16 steps per key whose power changed |

It is exact for evidence that gossip finds, which commits within a few blocks. For old evidence against a key with many changes it errs
toward less power and a later time, so it neither slashes too much nor expires early. An offender can use that to lower its slash if the
evidence is late. The built-in application goes by height, and is unaffected.

## Parameters

A stop on every unsupported value was the first plan. But it halts the chain until the application is patched, and proposals commonly
repeat CometBFT's default `max_bytes` of 21 MiB. Smaller blocks break no promise to the application, so that value is accepted.
