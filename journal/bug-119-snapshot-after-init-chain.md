# A node that was isolated at its start could not restore a snapshot

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After 30 s without peers it called `InitChain`, and it exited once it found block 1 pruned.

**Cause:** The timeout, which serves chains whose `InitChain` replaces the validators, took silence for the absence of
blocks.

**Fix:** It runs only while a peer has answered, or if none is configured. A node without a key also waits until
a peer has run `InitChain`.

**Limit:** Two empty nodes with keys that reach only each other still run it, and stop with a remedy if they then need a
snapshot. They see the same as the first two validators of a launch whose third is down, which must run `InitChain` to
learn that they have a quorum.

**Test:** `TestDeferInitChainWhileNoConfiguredPeerAnswers`, `TestNodeWithoutKeyDefersInitChainUntilAPeerHasRunIt`.
`test/known/isolated_empty_nodes.py` shows the limit.
