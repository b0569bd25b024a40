# A stated former height was lost, ignored or trusted for too long

**Found by:** a model that wrote none of the code, checking the fixes of [resets](reset-pinned-without-marks.md).

**Symptom:** After a reset under the same chain ID, each case below made a key sign 80 to 130 slots twice.

| Case | Cause | Fix | Test (real binary) |
| --- | --- | --- | --- |
| The record was exported and imported elsewhere | Only the registry holds the height; the export and the status read the logs | Both include it | `TestExportAndStatusIncludeFormerHeight` |
| A reset was undone and pinned again later, and the key was then recovered to that cluster | Any statement about a genesis counted as current, and the second pin as an undo | A statement holds for one revision of the trust root, and only pins of the same genesis carry it on. Leaving a genesis that has a statement is no undo | `TestPostponedResetNeedsNewFormerHeight`, `TestRecoveryIgnoresFormerHeightOfUndonePin` |
| The pin was repeated with a higher `--former-height` | The logs already had the new genesis, so every key was skipped | The registry names each key's former genesis. If it knows none, the flag is refused | `TestRepeatedPinRaisesFormerHeight` |

By reading, a migration prepared back to its source also raised that source's mark above the height at which the key had left, which made
the mark look final. An imported mark now raises that height too (`TestImportedMarkDoesNotShowThatKeyHasReturned`).

Storing a height without a genesis was rejected: it would keep its own chain halted after an undo.

**Cost:** A recovery across genesis hashes needs the target's last change of genesis to be the one from the lost home's. An exported height
closes those slots for every genesis, since the file names none. A cluster that missed the undo is [another bug](standby-misses-postponed-reset.md).
