# The backup of a removed key was refused after a rotation or an export

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** `signer recover` from the restored home pointed to `key migrate`, or to the exported file. Neither had the key.

**Cause:** A revoked home cannot read the removal, and no replica can know whether an exported file is in use. Both refusals had no way out.

**Fix:** Both name `--no-other-signer`, a statement about named keys. It is refused if a majority answers and still has the key.

**Tests:** `TestStatementRecoversRemovedKey`. Both original scripts pass with the flag added.

**Cost and alternatives:** A false statement is as dangerous as `key import --no-history`. Answering a revoked certificate was rejected,
since it would keep a stolen home connected. Reading the removal through a second home would not cover the export.
