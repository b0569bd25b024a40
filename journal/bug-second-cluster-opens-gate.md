# A second cluster keeps the commit gate open (open)

**Found by.** A model that wrote none of the code, testing signer outages.

**How it showed.** A node had credentials of two clusters, around a migration. The signing one died, and a block in flight was applied 20 s later.

**Cause.** On a stalled chain, a fenced key states `CanVote`, in order to take part in halt proofs. A prepared target or a retired source passes for such a signer.

**Not fixed.** Excluding them must not stall a migration or a recovery during a halt, where such a cluster becomes the signer. No fix was tried.

**Test.** `test/known/second_cluster_keeps_gate_open.py`.
