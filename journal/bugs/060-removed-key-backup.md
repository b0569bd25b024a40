# The backup of a removed key could not bring it back

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** `signer recover` from the restored home deleted the key there, and failed.

**Cause:** It merged the cluster's removal before it read the key, and refused a running majority.

**Fix:** For named keys it first reads the replicas' registry without storing it. If they have removed the keys, it recovers them from the
home, unless they had been exported.

**Tests:** `TestRunbookRecoversRemovedKey` (real binary).

**Cost and alternatives:** The keys return in another cluster. Other commands in the restored home still learn of the removal, as a second
admin home must.
