# Three key holders signed both votes of a split slot

**Found by:** a model that wrote none of the code, testing the fixes of split slots.

**Symptom:** After the first key holder lost its log, a migration or a second resume signed the losing prevote too.
2c8fdea does the same.

**Cause:** By reading: only that log showed the winner, and `ChooseVote` breaks the tie between the other two. Exports
never set `LacksKeyHolder`, and the replaced holder clears it without having the vote.

**Fix:** Open. Such a tie must count as undecided, or the winner must be logged as issued before its release.

**Test:** `test/known/stock_three_holders.py`.
