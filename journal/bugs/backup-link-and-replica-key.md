# A backup replaced a dangling link, or a good replica key

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** The file appeared in place of a symbolic link whose target was missing. After `credential rotate`, a damaged `replica.key`
replaced the good one in the backup.

**Cause:** Links were resolved only to existing files. Another key under another certificate was taken for a replaced replica.

**Fix:** Links are followed to their end. New homes store the public key, which the backup checks. A home without one replaces only a backup
with the same key.

**Tests:** `TestBackupCreatesTargetOfDanglingSymbolicLink`, `TestDamagedReplicaKeyReplacesNoBackupAfterRotation`.

**Cost and alternatives:** A successor that 2c8fdea wrote cannot replace the backup of its predecessor.
