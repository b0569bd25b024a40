# What a node does with a block that it left unfinished

**Problem:** An external application can outlive the node between `FinalizeBlock` and `Commit`. `Info` then gives the previous height, exactly
as after a restart of the application. A Cosmos SDK application has written the block to its working store, and executes it again on top of that.
See [the bug](../bugs/block-executed-twice.md).

**Decision:** Before each `FinalizeBlock`, the node syncs the height and the identity of the application's listening socket to `blocks/started-block`.
After a start, the first of these rules that applies decides:

| Known | The node |
|---|---|
| The block's results are stored | Replays it, and compares hash and codes before `Commit` |
| The application has restarted: its socket is a new one, it refused a connection, it closed its connections, or it reports another height | Continues |
| The next header, or over a third of the power, proves the results | Stores them, and replays as above |
| The node has a key, and a quorum has been reachable for 3 s without results | Executes the block twice, once. It commits only if no transaction failed and both hashes are equal |
| Nothing | Waits, and its status asks for a restart of the application |

A failed comparison stops the node with nothing committed. Catch-up also compares each block with the next header before `Commit`, which covers a deleted `data/`.
The last block of a halt has none, so a node whose application is ahead of its store waits 3 s for the third rule.

**Options that failed:**

- *Comparing with stored results only.* The reproduction kills the node before it has the response, so nothing is stored.
- *`Commit` without `FinalizeBlock`.* It is right for a surviving application, but a restarted SDK panics, and the results are lost either way.
- *`ProcessProposal` as a reset.* It resets the SDK's block state, but `FinalizeBlock` has already written through to the root store.
- *Always asking for a restart.* A power loss of both processes would need an operator.
- *A marker per run instead of per block* needs no sync, but then every crash is ambiguous.
- *Stopping at the third rule* was the first version. It is provable, but a crash of all nodes then halts a chain whose applications discard uncommitted state,
  which had worked. `TestExternalApplicationExecutesRepeatedBytesOnce` does exactly that.
- *Two equal executions alone.* The SDK's second and third execution agree, with every transaction failed. Hence the condition on failures.
- *Executing twice at once.* That spoils a restarted application on another machine, which peers would have covered. Hence the wait, and the single attempt.

**What remains:** The fourth rule is a test and no proof. It passes an application that keeps uncommitted state, accepts every transaction again with no further effect,
and gave a different first response, such as a validator update that it reports once. A proxy that restarts while the application does not looks like a restart. A refused block counts as not started,
because Cosmovisor needs the refusal again after a restart of the node.

**Cost:** One more `fdatasync` per block with an external application. If all validators crash in one block, and their applications run on other machines or behind a proxy,
an application that restarted before its node may need one more restart.
