# A trusted block above the snapshot prevented the sync

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** The stake moved after the newest snapshot. A wiped validator that named the latest block stayed at height
0, and the chain stayed halted.

**Cause:** The snapshot's signers were compared only with the later set.

**Fix:** `verifyAncestor` follows the block hashes down to the snapshot. A first version bisected the range under the
trust rule, and its test showed that an old set could then supply the snapshot, as it could with the links from genesis.

**Test:** `TestSyncWithTrustedBlockAfterSnapshotAndChangeOfStake`.

**Cost:** One request per block between the two, only after such a change of stake.

A rerun found a second stall: the last block waited for a reachable quorum, which needed this node, and a node below its
trusted block counts as catching up. The operator has seen that block committed, so it no longer waits.
