# A CometBFT node below the signer's trust root never caught up

**Found by:** the reproduction `claim_floor_after_plain_restore`, which had passed on 0.3.0.

**Symptom:** All replicas had been restored, and the node was empty, with `block_sync = false`. It stayed at height 0, and dropped its signer connection every 5 s.

**Cause:** A replica that starts follows no RPC below its stored block, since that may be a reset chain. Without a view of the chain it holds each request,
and a CometBFT node processes no block while it waits for a signature. Each waited for the other.

**Fix:** While no RPC shows the chain, a request at or below the stored block is refused. That height is decided, so no chain can need the vote.

**Test:** `TestNodeBelowTrustRootIsRefusedUntilItHasCaughtUp`. The reproduction passes again.

## A pruned RPC beside one that contradicts the root

**Symptom:** Each RPC was judged alone. One that had pruned the stored block was followed, although another showed a different block there, or a relaunch above it.
A key without logs could then get a lease on a reset chain.

**Fix:** Before it follows such an RPC, a replica checks the root at all its RPCs. A stored result of each one's last poll would depend on which answers first.

**Cost:** An unreachable RPC delays that first poll by its timeout, and a lying one stops the key until it is detached. One that is down, or attached to another
replica, contradicts nothing.

**Test:** `TestPrunedRPCIsNotFollowedWhileAnotherContradictsTheRoot`.
