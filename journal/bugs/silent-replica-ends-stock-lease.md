# A silent replica and one restart end a stock key's lease

**Found by:** a model that wrote none of the code, pausing replicas.

**Symptom:** Replica b is paused for 5 s, and the witness restarts before b returns. A chain that needs the key halts until `signer resume`
(`test/known/stock_silent_replica.py`).

**Cause, by reading:** [A silent replica needs a new peer proof](024-silent-replica.md). Replica a is then the only member, and `trackMinority` leaves the epoch.

**Fix:** The two surviving processes [renew the lease](../decisions/lease-renewal.md) in a new epoch.

**Tests:** `safety/lease` `TestLeaseOutlastsSilentReplicaAndOneRestart`, and the script.
