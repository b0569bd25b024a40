# A lost target could not be recovered to its source, or without it

**Found by:** models that wrote none of the code, checking the fix for lost targets.

**Symptom:** In a halt, `signer recover` never finished if it named the migration's source as the new cluster, if the source was lost too, or if the
source of a contested handover had restarted.

**Cause:** Only a handover passed the attesters' pending claim. The source cannot receive its own, a lost source repeats none, and a source
accepted only the lost target's receipt.

**Fix:** Under a take-over, `confirm-moved` can name the target. The halt proof then disregards the pending claim, the record counts as restored,
and a retirement is suspended until the process ends or retires again. After the loss of both, that is a second statement, which a repetition of
the first command does not make. A replacement of the target signs its receipts with the consensus key.

**Tests:** spec/handover.pml with `LOST_TARGET`; losttarget_test.go in `safety` and `session`; `TestLostTargetIsRecoveredToSource` and
`TestLostSourceAndTargetAreRecovered` in test/admin. A copy of the script for two lost clusters uses the source's home, as the error asks, and
makes both statements.

**Cost:** Attesters store a hash of the target's machines, so the second statement cannot name its cluster. If a node has kept the target's claim
and commits it, the command asks for one more recovery, from the target's home.
