# RPC requests exceeded their memory and starved other work

**Found by:** a model that wrote none of the code (CLIENTS-4, -5, -6, -8, -12 and -14).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 16 searches took 1.9 GiB, and 200 queries 3.0 GiB | A result was charged only once encoded, but was held while its request waited for a worker | `Call.Reserve` charges it to the same limit first. They take 384 and 430 MiB | `TestReservedMemoryCountsUntilTheResultReplacesIt`, `TestQueryResponsesAreChargedBeforeTheyWaitForWorker` |
| 40 scanning clients disconnected a subscriber, and stopped the index | Background work queued behind all requests, and then got 20 ms | One request per worker competes with it, and its turn lasts as long as it waited | `TestBackgroundTaskOvertakesQueuedRequests` |
| 850 clients of `status` made a one-core node with 300 keys miss blocks | `status` ran on any number of goroutines | It has one worker of its own | `TestReservedWorkerRunsOneRequestAtATimeBesideOthers` |
| A ping closed a subscriber with a full socket after 1 s | The library's pong set its deadline on the blocked write | The pong waits for the write, and has the same 10 s | `TestPingDoesNotShortenBlockedWrite` |
| `block_results` called 100 MB of transaction results a temporary overload, for ever | They never fit the limit | A permanent error names `tx_search`, whose pages now reach them | `TestOversizedTransactionResultsAreReadWithSearch` |

**Rejected:** Dividing `txs_results` into pages, which the reproduction expected. A client that follows the exchange guide reads only page 1, and would
miss deposits silently. A copy of the reproduction reads the same 2,000 results through `tx_search`.

**Cost:** Large queries that do not fit are refused instead of queued: 45 of 200 simultaneous ones of 8 MB were answered.

**Later fixes:** [Queries still held uncharged copies](query-replies-copied.md). The 40 scanning clients still overloaded two threads, so that about half of all requests were refused:
CometBFT's encoder makes 39 allocations for each attribute. `appendTransactionResult` gives the same bytes without reflection, and one run then answered 14,614 scans and 25 searches, and refused none.
The tests are `TestTransactionResultsNeedNoAllocationPerAttribute` and `FuzzTransactionResultHasEncodingOfCometBFT`.

**What remains:** `block_results` refuses over 95 MiB of transaction results (`TestOversizedTransactionResultsAreReadWithSearch`). Besides pages, the only way is to stream one reply
past the limit, which leaves the decoded block of each slow reader uncharged. That was not built.
