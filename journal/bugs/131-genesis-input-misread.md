# Jail lists and edited genesis files were misread

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** `--jail` read only the first line. A repeated key dropped a list, a missing address funded the zero
address, and Windows-1252 text was garbled.

**Cause:** The flag read one CSV record, and `encoding/json` is lenient.

**Fix:** The list is split at commas and white space. A genesis file of rules version 3 is refused in the three cases.
Earlier files stay readable, because running chains have them.

**Test:** `TestExportJailsEveryListedValidator`, `TestAmbiguousAppStateIsRefused`,
`TestEditedGenesisIsReadAsWrittenOrRefused`.
