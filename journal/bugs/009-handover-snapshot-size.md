# A halted migration of 400 keys left the target unable to start

**Found by:** a model that wrote none of the code, testing large migrations.

**Symptom:** All three replicas exited with a snapshot above 32 MiB, at every start. The source had retired the keys.

**Cause:** Each key's three retirements repeat the pending claims of all keys, and the chain's certificates.

**Fix:** Log version 3 stores each such element, and each list of them, once per record. The batch limit is 128 MiB, for 10,000 keys.
Statuses of many keys omit the attachments, and `key migrate` reads and sends them for 32 keys at a time.

**Tests:** `TestSnapshotOfManyHandoversFitsLog`.

**Cost and alternatives:** Dropping the attachments was rejected: a lagging replica needs them, and the retirement's signature covers them.

`TestTargetRestartsWithHundredsOfHandovers` starts the real binary on 600 copies of a real handover.
