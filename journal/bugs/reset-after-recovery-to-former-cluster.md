# A reset after a recovery to a former cluster signed heights again

**Found by.** A model that wrote none of the code, testing restores.

**How it showed.** A key was recovered to a second cluster, and later back to the first, whose logs were intact. The pin of a reset asked for no `--former-height`,
and 64 to 71 slots were signed twice.

**Cause.** A recovery brings no history, so the first cluster's log still counted its own mark as final.

**Fix.** Such an arrival at a complete log records that another signer may have reached any height. That ends when the key signs under a claim that lists this process.

A check of that fix found two more paths. One replica's record now overrules peers that missed the recovery, or were replaced. And `signer recover --to` leaves
`config/recovered` in the lost cluster's admin home, for a pin on that cluster without any recovery back. Either also ends the exemption of a pin that returns
to an earlier genesis.

**Cost.** In each case the pin of another genesis needs `--former-height`, and with that home it always does.

**Limit.** After a recovery from a copy of the home, an old cluster that has seen no later block equals one that was only down: `test/known/reset_on_lost_cluster.py`.

**Tests.** `TestRecoveryMakesRepeatedPinNoUndo`, `TestResetOnLostClusterNeedsFormerHeight`, `TestOneRecordOfRecoveryOverrulesFinalMarks`,
`TestResetAfterRecoveryToFormerClusterNeedsFormerHeight`, `TestMarkIsNotFinalAfterRecoveryUntilKeySignsUnderNewClaim`.
The replaced replica has no Go test through the binary: in three attempts, the old code refused the pin too, in the last because the successor got no peer proof.
