# A replica of 2c8fdea counted as locked, and as hearing no peer

**Found by:** a model that wrote none of the code, reading the fixes of the commands.

**Symptom:** By reading: two admin homes could both hold a majority of locks, and a revocation could succeed while a key holder behind a cut
lacked it.

**Cause:** That release ignores the lock request and sends no peer states. Both absences were read as the favorable answer.

**Fix:** Its answer grants no lock, so a command needs those of all upgraded replicas that answer, and reads the registry again before it
stores. A peer that such a replica hears counts as running and not updated.

**Tests:** `TestVersion2ResponseGrantsNoLock`, `TestPeerThatVersion2ReplicaHearsMustHaveChange`.

**Cost and alternatives:** In a cut during the upgrade, a command fails even if the witness has relayed it. Before the first replica is
upgraded no lock exists, and only the second read separates two admin homes.
