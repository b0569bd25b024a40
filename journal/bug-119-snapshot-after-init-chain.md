# A node that was isolated at its start could not restore a snapshot

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After 30 s without peers it called `InitChain`, and it exited once it found block 1 pruned.

**Cause:** The timeout, which serves chains whose `InitChain` replaces the validators, took silence for the absence of
blocks.

**Fix:** It runs only while a peer has answered, or if none is configured. If that peer is itself empty and both are
isolated, the node still stops and names the remedy.

**Test:** `TestDeferInitChainWhileNoConfiguredPeerAnswers`.
