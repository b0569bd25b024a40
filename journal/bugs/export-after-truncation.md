# An export of a damaged store omitted confirmed transfers

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** With one flipped bit in the newest segment, `genesis export` wrote an earlier height and exited with 0. A
second run did not even warn.

**Cause:** The export ignored the truncation, and opening the store sealed it.

**Fix:** The export refuses before anything is written.

**Test:** `TestRefuseEveryExportOfTruncatedStore`.

**Cost:** A torn write looks the same, so after a power loss the node may have to run once before an export.
