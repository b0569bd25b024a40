# Ordinary restores counted as intact

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A `data/` that was moved back, or copied over with deletion of extra files, looked like a restart.

**Cause:** All evidence was inside `data/`, and both methods keep the log's inodes.

**Fix:** `data.position`, beside the directory, names the last durable batch. Generations continue from it after a wipe. Each position file
also holds its own inode and birth time.

**Tests:** `TestRestoreThatKeepsInodesCountsAsRestore`.

**Cost and alternatives:** One unsynced write of 42 bytes per batch. Renaming a whole earlier home back still leaves no evidence, like a
block-level rollback.

An independent check restored a home of the previous release, whose position files are empty. Such a file now counts as copied if its
birth time is later than its modification time.
