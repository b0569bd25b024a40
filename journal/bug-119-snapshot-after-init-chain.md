# A node that was isolated at its start could not restore a snapshot

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After 30 s without peers it called `InitChain`, and it exited once it found block 1 pruned.

**Cause:** The timeout, which serves chains whose `InitChain` replaces the validators, took silence for the absence of
blocks.

**Fix:** It runs only while a peer has answered, or if none is configured. A node without a key also waits until
a peer has run `InitChain`.

A node with a trusted block never assumes a launch.

**Open:** An empty node with a key that reaches only other empty nodes still runs it, and they follow. They stop with a
remedy if they then need a snapshot. With a new key, it sees the same as a validator at a launch, which must run
`InitChain` to learn its set. An older key's signer knows better, but the node opens no session before it has that set.

**Test:** `TestDeferInitChainWhileNoConfiguredPeerAnswers`, `TestNodeWithoutKeyDefersInitChainUntilAPeerHasRunIt`.
`test/known/isolated_empty_nodes.py` shows the rest.
