# What a node does with a block that it left unfinished

**Problem:** An external application can outlive the node's connection between `FinalizeBlock` and `Commit`. `Info` then gives the previous height, exactly
as after a restart of the application. A Cosmos SDK application has written the block to its working store, and executes it again on top of that.
See [the bug](../bugs/block-executed-twice.md), and [the one with a proxy](../bugs/proxy-restart-in-block.md).

**Decision:** Before each `FinalizeBlock`, the node syncs the height and the identity of the application's listening socket to `blocks/started-block`.
After a start, the first of these rules that applies decides:

| Known | The node |
|---|---|
| The block's results are stored | Replays it, and compares hash and codes before `Commit` |
| The application reports another height | Continues |
| The next header, or over a third of the power, proves the results | Executes the block, and compares before `Commit` |
| The node has a key, and a quorum has been reachable for 3 s without results | Makes one attempt, as below |
| Nothing | Waits |

An attempt executes the block, and takes a fingerprint of the resulting state, which [at first](../bugs/repetition-with-lagging-hash.md) covered only hash and codes. The application *seems restarted* if its socket is a new one, it refused a connection and its socket is unknown, or it closed its connections.
A firewall that rejected connections for 2 s once passed for a restart although the socket was unchanged; before a remote application it still does.

| The attempt commits if | Because |
|---|---|
| The fingerprint is that of the last attempt, whose two further executions gave other ones | Only a reset of the state brings it back. This needs no sign of a restart |
| The application seems restarted, and no transaction failed | A second execution would have failed the transactions that it had applied |
| No transaction failed, and a second execution gives the same fingerprint | The application discards uncommitted state |
| The application seems restarted, and the fingerprint is that of the last attempt | The node has asked for that restart. Nothing else could commit a true failure of an application that discards uncommitted state |

Validators with under a third of the power prove nothing, but their reports count by power. If they contradict the execution, the second and third way are closed. If they support it,
the second allows failed transactions. A lying validator thus costs one restart, and cannot keep the chain halted.

Otherwise the node records the fingerprint, starts again within its process, and waits. It does not exit: a service manager would restart it alone, and
the next attempt would replace the fingerprint. An interrupted attempt erases the fingerprint, since the executions since the last restart are then unknown.

Catch-up also compares each block with the next header before `Commit`, which covers a deleted `data/`. The last block of a halt has none, so a node whose
application is ahead of its store waits 3 s for proven results. If a peer has that block, it then counts as unfinished.
In every other case [the block waits for a proof of its results](../bugs/late-successor-after-lost-store.md) when it is applied.

**Options that failed:**

- *Trusting a new socket* was the earlier second rule. A proxy's restart looks the same.
- *Ignoring the socket* leaves only the first and third way to commit. Every crash of a Cosmos SDK chain inside a block would then need a second restart, because the test spoils the restarted application.
- *Comparing with stored results only*, or recording the first fingerprint earlier. The reproduction loses the response, so there is nothing to record.
- *`CheckTx` as a probe.* It reads the SDK's working store, but other applications check against committed state, and would pass while they hold the block. An empty block has nothing to check. `Info` and `Query` show only committed state.
- *`Commit` without `FinalizeBlock`.* It is right for a surviving application, but a restarted SDK panics, and the results are lost either way.
- *`ProcessProposal` as a reset.* It resets the SDK's block state, but `FinalizeBlock` has already written through to the root store.
- *Committing if any transaction succeeded* would spare most second restarts. With sequences 1 and 0 in one block, the first succeeds only in the second execution, and the paid one fails.
- *Keeping the first fingerprint through later attempts.* If it is of a second execution, the attempt after the one that follows a restart reproduces it.
- *A flag on disk for that wait.* A stop just after the refusal made the wrong start wait, in 2 of 20 runs.
- *Ignoring results that prove nothing.* A model that wrote none of the code crashed a validator with 40% beside one with 30%. It minted a reward twice after a proxy's restart or a deleted `data/`, and waited for a second restart after a true failure.
- *One further execution.* A state that alternates then reproduces the fingerprint without a restart.
- *A marker per run instead of per block* needs no sync, but then every crash is ambiguous.
- *Stopping without proven results* was the first version. It is provable, but a crash of all nodes then halts a chain whose applications discard uncommitted state,
  which had worked. `TestExternalApplicationExecutesRepeatedBytesOnce` does exactly that.
- *Two equal executions alone.* The SDK's second and third execution agree, with every transaction failed. Hence the condition on failures.
- *An attempt at once.* That spoils a restarted application, which peers would have covered. Hence the wait.

**What remains** needs a block whose results no reachable validator has or, in the second case, no third of the power. In each case the node sees exactly what it sees in a harmless one, so a refusal would stop that one too:

| Wrong commit | Its harmless twin |
|---|---|
| A proxy restarts, and no transaction fails in the second execution, as in an empty block that mints a reward | Both processes restart |
| A proxy restarts again after the refusal, and further executions change nothing | An application that discards uncommitted state restarts twice, and a transaction truly fails |
| The application accepts every transaction again with no further effect, but reports a validator update only once | It discards uncommitted state |

A state that repeats after exactly three executions also passes the first way. A refused block executes at once after a restart of the node, because Cosmovisor needs the refusal again. [It once counted as not started](../bugs/second-execution-after-error.md).

**Cost:** One more `fdatasync` per block with an external application. If a crash leaves no third of the power with the results, the chain resumes 3 s later.
It needs a second restart of the applications if a transaction of that block fails and no validator confirms that, or if the nodes could not see the first one. A node that could not decide the block before the others stopped voting
has no fingerprint, and needs a third restart if it sees none of them.
