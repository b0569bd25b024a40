# Claim floors were never applied

Found by a model that wrote none of the code, testing stock CometBFT keys. A recovered cluster claimed beside a generated
key's first lease, and the chain committed evidence. A restored one precommitted nil within the lease of a resume.

**Cause.** Only a test called `SetClaimFloors`. A resume also stored its floor after the grant, and `recover --prepare` did
not copy the floor.

**Fix.** The server passes the floors with the watched keys. A resume stores the floor first, once an RPC shows the stated
height. Floors travel with the key. They have a revision, so that `--trust-rpc` can lower one that a reset chain has left,
to 12 above the RPC and no further. A resume without a height must name its keys if it affects several.

**Tests.** `test/stock` `TestMockChain`: `PendingFloorDelaysClaimAfterRecovery`, `FloorOfResumeSurvivesRestore`,
`TrustRPCLowersFloorOfResetChain`, `ResumeNamesSeveralAffectedKeys`.

**Cost.** A recovery from an admin home that has run no command since the key's first block needs `signer resume`. Two
reproductions of other bugs relied on the missing floor; their copies run `signer status` before the loss.

**Rejected.** Resetting floors on every `--trust-rpc` reopens both cases after an ordinary change of validators.

**Later.** `--trust-rpc` [no longer lowers a floor](../decisions/pins-of-earlier-releases.md#a-cometbft-chain-that-is-reset), and its test is gone.
