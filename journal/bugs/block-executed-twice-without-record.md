# A block executed twice after its record was erased or lost

**Found by:** a model that wrote none of the code, with a Cosmos SDK application behind a proxy that drops one response of `FinalizeBlock`.

**Symptom:** As in [the earlier bug](block-executed-twice.md), `tx_status` said `failed` for 20 paid transfers. The application kept running in both cases:

- Only the consensus connection was reset, and the only validator's node was then restarted.
- A follower was killed in the block at which the chain halted, and its `data/` was deleted.

**Cause:** An ended connection beside a working `Echo` counted as a refusal, which erases `started-block`. A deleted `data/` loses that record too, and catch-up
compared a block only with its successor.

**Fix:** A refusal needs an ABCI exception, or a second failure on a new connection. Otherwise the node stops, and keeps the record. A node whose application is ahead of its store replays the last block of a halt against the results that
over a third of the power reports.

**A failed attempt:** Erasing the record only after an exception. CometBFT's server often closes the connection before it has flushed the exception, which the new test showed
in some of 100 runs. An ordinary upgrade would then leave an unfinished block.

**Cost:** An application can get a block that it refuses twice. A node with a deleted `data/` can start up to 3 s later in a halt.

**What remains:** If no peer has the block within 3 s, it executes unchecked. Treating every first block after a deleted `data/` as unfinished would make
healthy applications need a restart. [A later fix](proxy-restart-in-block.md) covers a block that a peer has, and the restart of a proxy. [Another](late-successor-after-lost-store.md) covers a block that none has.

**Tests:** `TestRecordOnlyConfirmedRefusal` and `TestCheckLastBlockOfHaltAfterLossOfStore`.
