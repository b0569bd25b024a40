# A deferred wait turned a panic into a silent hang

**Found by:** a model that wrote none of the code. A panic in the pool left a node running without a block or a log line, so no service manager would restart it.

**Cause:** The function that panicked had deferred a wait for its goroutines, which end only with the node. A search found the same in the mesh's event loop, the history of transaction hashes and the front end for CometBFT nodes.

**Fix:** Each now cancels its goroutines before that wait, or waits only on a normal return. Two loops that only accept connections are unchanged.

**Test:** `TestPanicOfEventEndsTheLoop`.
