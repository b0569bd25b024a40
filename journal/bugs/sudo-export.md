# An export under sudo kept the node from starting

**Found by:** a model that wrote none of the code, testing the tools of operators.

**Symptom:** The node exited with "permission denied".

**Cause:** Opening the store starts a segment, which belonged to root.

**Fix:** The export gives the files in `data/` the owner of their directory. A read-only store would not suffice, since
a replay writes checkpoints.

**Test:** `TestExportByRootKeepsTheOwnerOfData`, which needs root.
