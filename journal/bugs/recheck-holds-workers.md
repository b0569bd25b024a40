# Waiting for the recheck held an RPC worker

**Found by.** A model that wrote none of the code, testing the fix for `check_tx`.

**Symptom.** With an external application and a backlog, one `check_tx` for each worker made the node refuse other methods.

**Cause.** Checks and submissions waited for the recheck of the whole pool on their worker.

**Fix.** They release it, and keep their order on a WebSocket.

**Test.** `TestWaitForRecheckHoldsNoWorker`.
