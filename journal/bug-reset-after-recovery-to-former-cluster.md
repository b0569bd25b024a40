# A reset after a recovery to a former cluster signed heights again

**Found by.** A model that wrote none of the code, testing restores.

**How it showed.** A key was recovered to a second cluster, and later back to the first, whose logs were intact. The pin of a reset asked for no `--former-height`,
and 64 to 71 slots were signed twice.

**Cause.** A recovery brings no history, so the first cluster's log still counted its own mark as final.

**Fix.** Such an arrival at a complete log records that another signer may have reached any height. That ends when the key signs under a claim that lists this process.

**Cost.** Until then, the pin of a reset needs `--former-height`.

**Tests.** `TestResetAfterRecoveryToFormerClusterNeedsFormerHeight`, `TestMarkIsNotFinalAfterRecoveryUntilKeySignsUnderNewClaim`.
