# A block executed again on an application that had not restarted

**Found by:** a model that wrote none of the code, with a Cosmos SDK application (CLIENTS-1, CLIENTS-7).

**Symptom:** After a node crashed in `FinalizeBlock`, `tx_status` said `failed` for 20 paid transfers. After SIGTERM in a replay, the application's
database had a wrong hash for good.

**Cause:** The node assumed that both processes stop together. The replay also abandoned its block at a cancellation, and compared the hash only after `Commit`.

**Fix:** A replay finishes its block, and compares before `Commit`. The node records each started block, and [repeats it only with evidence](../decisions/unfinished-block.md).

**Tests:** internal/execution/unfinished_test.go and `TestCheckUnfinishedBlockAgainstResultsOfPeers`.
