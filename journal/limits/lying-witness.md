# A witness that lies causes a double signature

**Found by:** an earlier check of the promises, by reading. A model that wrote none of the signer checked the argument.

**Symptom:** The key holders cannot hear each other, and the witness acknowledges a different vote to each. Both release a signature.

**Why three replicas cannot fix it:** Either data center may fail, so each key holder must sign with the witness alone. It cannot tell a
dead peer from a cut one, and the two majorities share only the witness. Four replicas with a quorum of three would share two, and tolerate
one liar. That is another deployment, of four sites, and is not built. Crashes, failovers and restores do not make a witness lie, apart from
a [silent rollback](silent-rollback.md).

**Test:** `TestLyingWitnessCausesDoubleSignature` in `test/known` alters one acknowledgement between replicas in memory. The real binary
has no way to lie.
