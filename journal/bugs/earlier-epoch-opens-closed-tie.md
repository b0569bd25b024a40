# With three key holders, a vote of an earlier epoch opened a closed tie

**Found by:** the first full search of `spec/stockslot.pml` with `THREE_HOLDERS EPOCHS=2 SUCCESSIVE_LOSSES`.

**Symptom:** Two signatures in one slot, also from the production replicas on a simulated network and disks. It takes a resume, a split,
two crashes before a write and two lost logs, all in that slot.

**Cause:** A log whose mark had passed a slot without a vote counted as having skipped it, if another log had a replicated vote. But the
mark can stand for a tie of a later epoch, whose winner was released, and whose two votes the logs have lost since.

**Fix:** Without a witness, only an issued vote overrules such a log, in a peer proof too.

**Tests:** `signer/lease` `TestEarlierEpochDoesNotOpenClosedTie`, and `REPLICATED_VOTE_OPENS_SLOT` in the model. No test of real processes
can hold a write until the crash. `test/stock` `TestSuccessiveLogLossesHideNoTie` covers the same rule for an unreplicated vote.

**Failed:** With that rule alone, the model lost a vote that a surviving replica had released.

**Cost:** So without a witness, a key holder also logs a peer's vote as issued before it releases it, unless all three hold it. That is one more flush.
