# A pruning node ignored snapshots below its own blocks

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A needed validator lost its application state, and the chain stayed halted although peers held a snapshot and every
block. Status said that they had pruned one.

**Cause:** The node accepted only a snapshot from which its own blocks continued.

**Fix:** It otherwise lowers its base to an offered snapshot, repairs the blocks since, and restores it. Discarding its blocks
instead would lose those that only this node has. Without any snapshot, status names the remedy.

**Test:** `TestRestoreSnapshotBelowTheOwnBase`.

**Cost:** The node holds those blocks until its next commit.
