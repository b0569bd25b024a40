# A trust root at height 2 refuses nodes that have lost the first commit

**Found by:** the simulator, in seed 713483, one of 30,000. The seed still stalls.

**Symptom:** Height 2 never committed. All nodes were at height 1. A restored signer refused their proofs and asked for `signer pin`, and the other signers waited for its attestation. Nothing was signed twice.

**Cause:** The product is wrong, and the schedule is inside the fault model: nodes still held block 1, and all honest power was online.

1. A signer restarts while its node is at height 2. A replica raises its trust root to the first height that it verifies after a start, and copies that root to its registry.
2. A power loss takes the commit of block 1 from the nodes, which flush it only with the next block.
3. The signer loses its log, with its precommit and any commit. The root stays in the registry.
4. The other signers' precommits are no quorum, so the nodes stay at height 1. Their proof is the genesis state, which `verifyGenesis` compares with the root's hash. That is now the hash of block 1.

The same schedule recovers with an intact log, and at height 5, where the proof has a signed header.

**Fix:** None was tried. A replica would have to verify the genesis state below its root, which changes what a signer trusts.

**Workaround:** Restore the signer from a backup that predates block 1, whose root is the genesis. That was checked only in the simulator, with one replica and no admin home.
By the code, peers and the admin home can send the later root back, and a repeated `signer pin` of the genesis file keeps it.

**Test:** `simulator` `TestEmptyLogStallsAfterLossOfFirstCommit` is the expected failure, with no Byzantine validator and no restored node. Its file also has the workaround and both controls. No run of real processes has shown the stall.
