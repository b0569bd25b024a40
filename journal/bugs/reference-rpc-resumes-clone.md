# A reference RPC gave a clone a lease beside its original (K13)

**Found by:** a model that wrote none of the code, reading the manual's list of exceptions.

**Symptom:** In a halt, a cluster with intact logs took the rest of its last lease from a reference RPC. An image of the machines has the same logs, so both could vote.

**Cause:** A resume states two things: the height, and that no other copy runs. An RPC shows only the first. [Narrowing the grant](../decisions/reference-rpc-lease.md) had excluded
a successor, but not a clone.

**Fix:** The automatic resume is deleted. A replica of 0.4.0 also needs the node votes of its peers for it, which upgraded ones no longer send.

**Cost:** After most replicas restart in a halt, a chain that needs the key waits for `signer resume --height`, as it always did without a reference RPC.

**Test:** `test/stock` `TestMockChain/ReferenceGrantsNoLease`.
