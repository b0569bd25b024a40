# A useless backup replaced a good one

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** `signer backup` replaced its output with a home whose authority was damaged, with a replica's home, or with a locked-out admin
home. It, and `key export`, also replaced a symbolic link and left the target stale.

**Cause:** It verified and compared only the consensus keys.

**Fix:** It reads every configuration file as a restore would, and replaces only a backup of the same role, name and authority that does not
show its certificate as revoked. A replica key has no checksum, so it must equal the earlier backup's.

**Tests:** `TestDamagedAuthorityReplacesNoBackup` (real binary) and admin/backup_test.go.

**Cost and alternatives:** Each home needs its own output file.
