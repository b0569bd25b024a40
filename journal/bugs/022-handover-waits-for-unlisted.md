# A handover waited for a replica that must refuse

**Found by:** a model that wrote none of the code, reproducing a stall that the simulator had suggested.

**Symptom:** The claim listed a stopped copy of the witness, both key holders were restored after retiring, and the chain stayed halted.

**Cause:** Restored replicas counted only once every listed machine had retired.

**Fix:** The plan does not wait for an index at which an unlisted machine runs. With a receipt, restored replicas begin to retire again.

**Tests:** `TestHandoverDoesNotWaitForUnlistedReplica`.
