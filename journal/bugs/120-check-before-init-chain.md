# CheckTx was called before InitChain

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** A wiped validator passed forwarded transactions to its empty external application.

**Cause:** The mempool did not wait for the deferred `InitChain` or the snapshot.

**Fix:** The connection holds each `CheckTx` until the application has its state, so no caller can miss the rule and no
transaction is dropped.

**Test:** `TestCallCheckTxOnlyAfterInitChain`.
