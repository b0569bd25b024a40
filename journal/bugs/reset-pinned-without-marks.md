# A reset was pinned without the keys' marks

**Found by:** a model that wrote none of the code, checking the fix of lost marks.

**Symptom:** After a reset under the same chain ID, `signer recover` made a key sign its old heights again: 19 slots.
The reset had been pinned with the replicas stopped, or the admin home dated from before it.

**Cause:** The pin took marks only from replicas that answered, and succeeded with none. It also took an empty record
for that of an unused key.

**Fix:** The change that pins another genesis holds the marks, from running replicas or from the logs of stopped ones.
It needs a majority with a complete record of each key, or else `--former-height`. `signer recover` refuses a target
that has already pinned another genesis than the lost home, because no pin would check the key there.

Refusing every pin of stopped replicas was rejected: the documented correction of a draft uses it.

**Test:** `TestResetPinnedWhileStoppedSurvivesLossOfLogs`, `TestRecoveryFromBeforeResetNeedsFormerHeight` (real binary).

**Cost:** Correcting a draft needs `--former-height 0` if a key was imported or its log was copied. A key that comes
with no trace of the former genesis remains [a limit](../limits/reset-without-record.md).

A migration's source also looked complete once it had restarted, although its target had signed on. Its log now holds the height at which the
key left (`TestResetOfMigrationSourceNeedsFormerHeight`).

A check by another model found that the stated height, stored as a mark, also closed the halted height of its own chain once the pin was undone.
The registry now holds it by genesis hash, and it applies only to other ones (`TestPinWithFormerHeightIsUndone`). A recovery across genesis
hashes needs that statement at its target, and a relaunched log counts as complete only for an undo.
