# A replica signed the winner of a split slot, and a resume then signed the loser

**Found by:** a model that wrote none of the code, testing [the fix of a halt](lost-split-blocks-failover.md). No release had it.

**Symptom:** The first key holder lost a split prevote slot, signed the winner and crashed with the witness. After a resume, the key
had two prevotes in that round.

**Cause:** Its log still had the loser, and `ChooseVote` prefers the first key holder's vote unless another is logged as issued.

**Fix:** The first key holder no longer replaces its vote. The others still do: the first then holds the winner, and could release it
without a write. Logging the replacement was not attempted, since `spec/stockslot.pml` does not model it.

**Test:** `signer/lease` `TestResumeAfterLostSplitSignsOneVote`.

**Cost:** That reopened the halt, until [logging the winner](lost-split-blocks-failover.md) replaced this fix.
