# Ordinary restores counted as intact

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A `data/` that was moved back, or copied over with deletion of extra files, looked like a restart.

**Cause:** All evidence was inside `data/`, and both methods keep the log's inodes.

**Fix:** `data.position`, beside the directory, names the last durable batch. Generations continue from it after a wipe. Each position file
also holds its own inode and birth time.

**Tests:** `TestRestoreThatKeepsInodesCountsAsRestore`.

**Cost and alternatives:** One unsynced write of 42 bytes per batch.

A whole earlier home that was renamed back, or synchronized in place, still left no evidence. A second marker now lies in the user's state
directory, and is written once a second (`TestExternalMarkerRevealsRestoreOfWholeHome`, and `TestHomeThatIsRenamedBackCountsAsRestored` with
the real binary). The home's change time was rejected, because `chmod` sets it too. Without a writable directory the replica only warns: a
container with one volume has no other disk.

A check by another model restored a home of the previous release, whose position files are empty. Such a file now counts as copied if its
birth time is later than its modification time.

Another check found that commands on stopped homes ignored the external marker. They now read it too.
