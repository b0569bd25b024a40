# One start removed the refusal to export a truncated store

**Found by:** a model that wrote none of the code, testing the fixes of storage and staking.

**Symptom:** A node with a flipped bit in its newest segment ran once without a peer. Its export then omitted confirmed
transfers.

**Cause:** The start began a new segment, and only the last segment is read.

**Fix:** The file `truncated` records the finding before that segment exists. Status reports it, and the node removes it
once it is current on a live chain. A halt cannot prove that, and a chain is exported in a halt, so the operator can
state the last height with `--height`.

**Test:** `TestExportSealedTruncationOnlyAtStatedHeight`, and on real processes
`TestExportIsRefusedUntilTruncatedNodeHasCaughtUp`.

**Cost:** After a torn write during the final halt, the export needs `--height`.
