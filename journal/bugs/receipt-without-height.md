# A source confirmed its retirement against a receipt of any age

**Found by:** a model, while fixing [the skipped validator sets](handover-misses-validator-sets.md).

**Symptom:** A contested handover stalled while the stake moved. A restored source then confirmed it, the target was wiped, and the source was restored again.
Both clusters precommitted in one round.

**Cause:** The source stated its current height, whose validators had never stored the claim. A target without the first storage proof took that height as covered.

**Fix:** A receipt signs the height of its storage proof, and the source states that height.

**Tests:** `TestWipedTargetDoesNotSignBesideSourceAfterLateConfirmation`, and `RECEIPT_WITHOUT_HEIGHT` in `spec/coverage.pml`.

**Cost:** Sources and nodes of earlier releases cannot use the new receipt, so a contested handover needs them upgraded. Receipts in their logs stay valid.
