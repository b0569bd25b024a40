# A node that was isolated at its start could not restore a snapshot

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After 30 s without peers it called `InitChain`, and it exited once it found block 1 pruned.

**Cause:** The timeout, which serves chains whose `InitChain` replaces the validators, took silence for the absence of
blocks.

**Fix:** It runs only while a peer has answered, or if none is configured. A node without a key also waits until
a peer has run `InitChain`.

A node with a trusted block never assumes a launch.

A node with a key still ran it among other empty nodes, and they followed. It now asks its signer for the trust root,
with a request that needs no session. The timeout runs only while that root is at height 1 and has other validators than
the genesis file, or while the connected replicas are too old to answer. Offering the snapshot after `InitChain` was
rejected: ABCI forbids that order, and an application may keep uncommitted genesis writes beneath it.

**Cost:** A launch without a quorum no longer initializes the application after 30 s. A pin that lacks a needed
`--proxy-app` shows as a warning in the node's log.

**Limit:** If `InitChain` does replace the validators and the signer's root is still the genesis pin, the node sees the same as a
validator at a launch, which must run `InitChain` to learn its set. It stops with a remedy if it then needs a snapshot.
`config/initial_state` does not help, since sentries without that file wait for this node's `InitChain`.

**Test:** `TestDeferInitChainWhileNoConfiguredPeerAnswers`, `TestNodeWithoutKeyDefersInitChainUntilAPeerHasRunIt`,
`TestAssumeALaunchOnlyIfTheSignerHasOtherFirstValidators`, `TestNodeReadsTrustRootWithoutAView`.
`test/known/isolated_empty_nodes.py` shows the limit.
