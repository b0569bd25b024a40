# A fenced key blocked its node at the first height

**Found by:** a model that wrote none of the code, reading the lease.

**Symptom:** If no RPC showed the first validators, the request was held. The node then never reached the blocks that
the others committed.

**Cause:** Zero of a total power of zero counted as a third.

**Fix:** The request is refused. If the chain does need the key, a resume delivers the vote as before.

**Test:** `signer/lease` `TestUnknownGenesisPowersHoldNoNode`.
