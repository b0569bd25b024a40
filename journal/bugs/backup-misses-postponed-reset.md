# A recovery trusted a backup from before a reset was postponed

**Found by:** a model that wrote none of the code, testing recoveries across a reset.

**Symptom:** An admin home was copied between the pin of a reset and its undo. The key signed 60 more blocks. After the reset and a recovery from that copy,
130 slots were signed twice.

**Cause:** The recovery asked for the former height only if the two homes had different genesis hashes, and otherwise took the lost home's mark as final.

**Fix:** It also asks if the lost home records a change of genesis.

**Test:** `test/admin/reset_test.go` requires the refusal from the real binary.

**Cost:** Every recovery from a home that has changed its genesis needs `--former-height`, even long afterwards.
