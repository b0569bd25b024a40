# A command in the home of a replica of 2c8fdea broke that replica

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** After `signer status` there, the replica stored no revocation, and did not start again on its release.

**Cause:** The command merged a peer's entries, and wrote registry format 3.

**Fix:** In a replica's home of format 2, a read-only command writes nothing. Any other is refused while that replica answers with protocol
version 2.

**Tests:** `TestCommandsKeepFormatOfReleasedReplicaHome` (real binaries).

**Cost and alternatives:** A change from the home of a stopped replica still upgrades it, because a recovery needs that.
