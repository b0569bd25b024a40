# Replies to `abci_query` still exceeded their memory

**Found by:** reruns of the reproduction of CLIENTS-14 after [its first fix](rpc-memory-and-time.md). 200 queries of 8 MB took up to 798 MiB, and failed the limit of 480 MiB of growth in 3 of 12 runs, and in 3 of 4 on four cores.

**Causes:** Two kinds of memory were not charged, and the garbage collector doubles both.

- CometBFT's encoder allocates ten times the reply (336 MB for one of 34 MB), and returns a buffer with spare capacity.
- CometBFT's ABCI client returns a response only after its own `Flush`. Concurrent callers interleave, so it can hold the responses of all sent queries.

**Fix:** `encodeQueryResult` allocates the value once. At most four queries are at the application, each until its response is charged.

**Result:** 20 of 20 runs pass, with a peak of 146 to 173 MiB. All 200 queries are answered, where about 100 were.

**Cost:** With a round trip of 5 ms to its application, a node answers at most 800 queries a second.

**Tests:** `TestQueryResultAllocatesItsValueOnce`, `TestLimitQueriesWhoseResponsesAreNotCharged`, and `FuzzQueryResultHasEncodingOfCometBFT`.
`TestBusyApplicationLeavesWorkersAndConnectionsFree` now counts the 100 waiting queries at the server, since they no longer all reach the application.
