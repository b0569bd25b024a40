# A pin with a true former height silenced the new keys of a reset

**Found by:** a model that wrote none of the code, checking [the same fix for recoveries](recovery-silences-new-keys.md).

**Symptom:** `signer pin` asked for `--former-height` because of an old key. A key that was generated for the reset then stayed silent up to that height.
So did one that was recovered from an admin home copied between `key generate` and the pin.

**Cause:** The pin applied one height to every key of the chain ID, and a height cannot be lowered. The recovery's check ignored a reset that only the target had pinned.

**Fix:** If one of several keys has no recorded signature, the pin refuses a height above 0 until `--unused-keys` says which keys it does not apply to.
A key with a recorded signature cannot be named. The recovery's check reads whichever registry has the reset.

Exempting a key with a complete, empty record was rejected: the record may have been rolled back, or another cluster may have recovered the key, and a true height covers both.

**Test:** `TestPinAppliesFormerHeightToUnusedKeyOnlyIfStated` (real binary).

**Cost:** Such a pin needs one more flag, which is [a statement that can be false](../limits/false-statement.md). A height that is already stored stays.
