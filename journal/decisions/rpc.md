# Serving CometBFT's RPC without slowing blocks

## Problem

Existing wallets and light clients must work unchanged, yet a node in the full-size network has two
processors and about 70 ms of CPU per block of 3,000 transactions. Encoding one such block and its
results with CometBFT's own encoder takes 59 to 62 ms, nearly the whole budget. Most nodes have no
client at all, and no client may be able to delay a vote.

## Pull instead of push

CometBFT's event bus builds an event per transaction at every commit, matches it against every query
and queues it per subscriber. The work is done without subscribers too, and a full queue cancels the
subscription: 200 entries by default, against 3,000 events at once.

Here a commit only closes a channel. A subscription is a height: its goroutine loads that block from
the store, selects the events, writes them and moves on. There is no queue to size, a slow client
slows only itself, and it sees either every event or an error that names the first missing height.
Clients of the same block share its loading and encoding through a three-block cache. The price is
that consensus events such as `Vote` are not stored and so cannot be offered.

## Our own transport

We meant to use CometBFT's `rpc/jsonrpc/server` and changed our mind after reading it. It encodes the
result after the handler returns, so a limit around the handler misses most of the cost. It queues
100 replies per WebSocket whatever their size. It parses a request body up to three times, and
answers a batch of one with an object instead of an array. Ours is built on `net/http` and
`gorilla/websocket`; CometBFT's result types, query language and error texts are kept.

Decoding, executing and encoding run under a semaphore of half the processors. Requests beyond the
rate limit wait before they are refused, because a refusal costs as much as a cheap answer and a
flooding client repeats it at once.

`TestChainCommitsWhileClientsOverloadNode` floods a node that has 70% of the power with forged
transactions and status requests, beside five subscribers that never read. In four runs the node
rejected 2,800 to 9,200 forged transactions a second, and the longest block interval was 1.004 s,
against 1.010 s without clients. The limits are for all clients together, so a flood does slow other
clients of that node.

## Encoding

`block` and `block_results` are assembled by hand where they grow with the transaction count: base64
is appended directly, and equal results, which the store shares, are encoded once. Whole HTTP
requests for the two take 5.9 to 6.9 ms and 1.6 to 1.8 ms, against the 59 to 62 ms above for encoding
alone. A test compares the bytes with CometBFT's.

`BenchmarkQuery` and `BenchmarkSubscription` then showed the two worst remaining cases. Each change
below was built as its own binary, and the four were alternated three times on two processors of a
busy 32-core machine. Times are in ms for a block of 3,000 transactions, and include the clients' reading.

| Version | `tx_search` of a block, with proofs | `Tx` events, 1 subscriber | 10 subscribers |
|---|---|---|---|
| First | 23, 19, 25 | 64, 61, 58 | 161, 139, 189 |
| Event type, hash and height bypass the query matcher | 9, 8, 10 | 56, 56, 65 | 157, 131, 143 |
| Events encoded by hand | 7, 8, 12 | 44, 54, 53 | 117, 129, 142 |
| A block's frames joined into 64 KiB writes | 8, 9, 10 | 19, 24, 23 | 78, 100, 76 |

Our guess was that matching and reflection dominated the subscriptions. They did not: the first
change is within the noise there, and the second gains about a seventh. One system call per event
was the larger part.

The load generator avoids all of this with two added methods: `broadcast_tx_batch` verifies
signatures as a batch, and `compact_block` long-polls for hashes and failure codes (2.3 to 2.8 ms a block).

## Mistakes

- The first version ran a WebSocket's requests concurrently, so that `broadcast_tx_commit` would not
  block the connection. But CometBFT's client sends `unsubscribe` and `subscribe` without waiting for
  the reply, and reordering them would lose the subscription. Requests now run in order, and only one
  that waits for a commit lets the next start.
- The first version answered `abci_query` and "tx not found" from whatever state the node had. A node
  that is catching up would have told a wallet that a committed transfer did not exist. Answers that
  depend on the latest state are now refused until the node has caught up or sees a halt.
- The write timeout was per event, so a client that read slowly enough could keep a block's events in
  memory for minutes. It is now per block.
- The light-client test first let a heavy validator leave and return, and failed its check that the
  skipping client bisects. The client was right: that validator alone had over a third of the trusted
  set's power. Now the heavy validators stay out and a light one returns.

## What clients assume

- cosmjs picks its dialect from `node_info.version` and falls back to 0.37, so we report
  `0.38.27+haltsafe` and put the real version in another member.
- In JSON parameters, `block_by_hash` and `tx` take base64 while `header_by_hash` and `abci_query` take hex.
- cosmjs 0.39 reconnects a WebSocket after `disconnect()`. Our test script passed every assertion and
  then hung until its timeout, so it exits explicitly.
