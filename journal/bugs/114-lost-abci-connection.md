# A lost ABCI connection went unnoticed

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After one error from `CheckTx` or `Query`, or an exit of the application during a halt, the node stayed
ready and refused every such request.

**Cause:** A connection was watched only during a call, and only errors of consensus calls were fatal.

**Fix:** `WatchConnections` stops the node when any of the four ends, as CometBFT does.

**Test:** `TestStopWhenQueryConnectionEnds`.
