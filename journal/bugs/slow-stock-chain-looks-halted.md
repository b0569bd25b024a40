# A CometBFT chain with blocks of over 10 s looked halted between them (K100)

**Found by:** a model, as the stated cost of [an earlier fix](043-status-of-idle-key.md). It was not reproduced on real processes.

**Cause:** A replica reports a halt after 10 s without a block, whatever the chain's interval.

**Fix:** The status disregards that report while the key is in round 0, and has signed within two of its measured block intervals. The lease's rules and the gauge
`key_chain_halted` keep the 10 s, so the alert, which waits 30 s, is still wrong for blocks of over 40 s.

**Not fixable here:** An RPC whose node is isolated answers exactly as one of a halted chain does, and the signer has no other source. A second RPC or the key's mark refutes it.

**Test:** `TestSlowStockChainIsNotHaltedBetweenBlocks`.
