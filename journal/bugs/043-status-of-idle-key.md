# Status said "signing" for a key in no commit

Found by a model that wrote none of the code, testing stock CometBFT keys. The key was jailed, or its node was reset or
stuck in block sync.

**Cause.** Stock nodes report no height, so the status compared the mark with itself, and never saw a halt.

**Fix.** A watched key is signing only if it is a validator and in one of the last 11 commits. After 10 s without a block,
status reports a halt or, if the nodes are behind, that the key does not sign.

**Tests.** `test/stock` `TestMockChain`: `JailedKeyIsNotSigning`, `SyncingNodeOnHaltedChain`.

**Cost.** A chain whose blocks take over 10 s is reported as halted between them.
