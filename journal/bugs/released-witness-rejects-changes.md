# A witness of 2c8fdea rejected every change after a new credential

**Found by:** a model that wrote none of the code, testing the rolling upgrade.

**Symptom:** After one `credential issue` with the new binary, each exchange with that witness failed on the unknown field `sequence`.

**Cause:** The conversion to format 2 kept that field. The witness stored the signed copy, and later decoded it strictly.

**Fix:** The conversion copies only the fields of format 2.

**Tests:** `TestReleasedWitnessStoresChangesAfterNewCredential` (real binaries).

**Cost and alternatives:** None. The earlier test had issued its credentials with the old binary.
