# `key remove` deleted the last copy of a key

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Without `--backup`, a key vanished from every home: when both clusters of an interrupted migration removed it, when a lagging
node made a cluster take its own key for moved, and when two entries of one reused key were removed, at once or in sequence.

**Cause:** A claim for another cluster, and another entry, counted as proof of a copy. No lock spanned the check and the change, and only an
entry's own chain decided whether it was unused.

**Fix:** Only a backup from which the key decrypts, or an entry that remains, counts as a copy. A key is unused only if it was generated
here and never had a node or another entry. A signed claim that can still commit refuses the removal, and claims known only below the mark
do not make a key moved. Commands lock their home and a majority of the replicas. A replica's lock lasts as long as its connection, so a
command that lost it takes it again, and is refused if the registry has changed.

**Tests:** `TestMigratedKeyNeedsBackup` and `TestUnusedEntryOfSigningKeyNeedsBackup` (real binary), admin/remove_test.go,
`TestCommandThatLostItsLockIsRefusedAfterAnotherChange` and `TestRemovalRefusesBackupWithFormerPassphrase`. The reproduction with the
lagging node needed `--backup` in its set-up.

**Cost and alternatives:** Removal after a migration needs a backup. A command opens one more connection to each replica. Locking only the
home came first, and left second admin homes open.
