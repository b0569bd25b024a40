# A stock key's former cluster exported an obsolete record after a recovery back

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A cluster was paused, and its key was recovered elsewhere from a restored admin home. That cluster was lost in a halt. After
`signer recover --prepare` back, with the node stopped, `key export` wrote height 19 for a key that had signed 145. The key file signed a
prevote again.

**Cause:** A recovery is recorded only in the home that ran it. The first cluster still had the key as activated, and its lease in memory,
so the recovery back changed nothing, and the lease counted as proof of a complete record.

**Fix:** A recovery deactivates and retires such a key, and then receives it like a new one
(`admin/return_stock.go`). It spares a key whose lease an RPC confirms now, since the source's home may be the obsolete one, and a stopped
key, whose record is already incomplete.

**Test:** `test/stock` `TestReturnToFormerCluster/ObsoleteRecordIsNotExported`.

**Cost:** A recovery that is repeated while no RPC answers costs the target
its lease: an election, or `signer resume --height` in a halt. An RPC whose node is still within the old lease confirms that lease wrongly,
until the node catches up.
