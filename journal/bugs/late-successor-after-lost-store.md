# After a deleted `data/`, a block without a successor at hand executed unchecked

**Found by:** a model that read [the earlier fix](block-executed-twice-without-record.md). Both cases were then reproduced with real processes. A node crashes in a block, loses `data/`, and its application keeps the block uncommitted.

| Case | Symptom |
|---|---|
| The next block has 1.5 MB, and the link 2 Mbit/s | The application committed 13 rewards in 12 blocks |
| No store has the block, since every validator crashed in it | `tx_status` said `failed` for a paid transfer |

**Cause:** The node decided once, when it adopted the application's state, that the next header would check the block. Catch-up waits only 4 s for that header, consensus never has it, and a restart forgot the doubt.

**Fix:** Adoption stores `IsRecordLost` for the next height. The node still votes on that block. Unless it has the next header, `ApplyBlock` first waits for a state that a header or over a third of the power proves,
and commits only that. A validator gives up once a quorum has been reachable for 3 s, and then applies the rules of [an unfinished block](../decisions/unfinished-block.md). If a peer claims a later block, the loss does not count as a restart of the application.

A follower waits on, until peers prune the block and it needs a snapshot. The first version lacked that end.

**A regression of that fix:** A second model made the other validators take 4 s for a block with a failed transaction. The node gave up after 3 s, and its probes spoiled a healthy application.
A doubtful execution now stays uncommitted until peers prove a state or support it, however long that takes. One restart of the application also ends the wait.
The same model then paused such a validator until its peers had pruned the block, and it waited for ever. It now starts again within its process, and takes a snapshot.

**Rejected:** Counting the block as unfinished. The node then votes only after 3 s, and a follower would serve nothing for the rest of a halt.

**Cost:** In a halt, such a node commits its first block after the others, and a validator starts it 3 s late at most. If nobody ever proves that block and a transaction fails in it, as when every running validator has lost `data/`, a healthy application needs a restart.
A peer that falsely claims a later block can cause that restart too.

**What remains:** If no reachable validator has the results after those 3 s, and no transaction fails, a reward can be paid twice. That equals a proxy's restart.
A stop while an execution is held leaves it uncommitted, so the application needs a restart. The wait has no bound, and a stop must have one.

**Tests:** `internal/catchup/lost_record_test.go`, and `test/known/lost_data_in_block.py` for the second case.
