# An observer lost a cluster whose replicas had all moved

**Found by:** a model that wrote none of the code.

**Symptom:** After `signer replace --address` for each replica in turn, `audit export` dialed only the three first addresses. Repeating `credential observer` kept that home.

**Cause:** An observer kept what it learned only in memory.

**Fix:** It stores the members if its home is writable, and a repeated `credential observer` updates them.

**Test:** `admin` `TestObserverStoresAddressOfReplacedReplica`.
