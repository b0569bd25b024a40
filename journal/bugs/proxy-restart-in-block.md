# A proxy's restart passed for the application's

**Found by:** a model that wrote none of the code, with a Cosmos SDK application behind a proxy.

**Symptom:** After the proxy restarted inside a block, `tx_status` said `failed` for paid transfers. Conversely, a chain stayed halted however often
its only validator and application restarted, if the proxy hid that.

**Cause:** The identity of the listening socket alone decided whether the application had restarted.

**Fix:** Proven results now decide wherever they exist. Without them, [the results of the repeated execution](../decisions/unfinished-block.md) must fit a restart, or prove it.

With a Cosmos SDK v0.53 application, 20 transfers and a dropped response:

| Node | Restarts after the crash | Outcome |
|---|---|---|
| The only validator | Application and proxy | Committed after 3.5 s |
| The only validator | The proxy, then both | Waits, then committed |
| The only validator | The application twice, behind the proxy | Waits, then committed |
| A follower | The proxy, then both | Exits with nothing committed, then committed |

**What remains:** The decision lists it. `TestEmptyBlockExecutesTwiceAfterRestartOfProxy` in test/known shows one case.

**Tests:** `TestCommitOnlyFirstExecutionOfUnfinishedBlock`, `TestRepeatedBlockMustLeadToProvenState`, `TestCompareUnfinishedBlockWithResultsOfSmallValidator`, `TestCheckUnprovenLastBlockAfterLossOfStore`, and with real processes
`proxy_restart_in_block.py` and `unseen_restart_in_block.py`.
