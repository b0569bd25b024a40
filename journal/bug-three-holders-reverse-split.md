# Three key holders signed both votes of a split slot

**Found by:** a model that wrote none of the code, testing the fixes of split slots.

**Symptom:** After the first key holder lost its log, a migration or a second resume signed the losing prevote too.
2c8fdea does the same.

**Cause:** Only that log showed the winner, and `ChooseVote` broke the tie between the other two. Exports
never set `LacksKeyHolder`, and the replaced holder cleared it without having the vote.

**Fix:** Without a witness, a tie is decided only if a majority of the logs refute each rival: by another vote with the
same ballot, or by being intact and ending below the slot. A key holder's peer proof already decided no tie. Trusting
the first key holder's vote would not do: the third can release the second's vote without a write, and then lose its log.

**Cost:** The slot stays closed, even if neither vote was released, so a chain that needs it stays halted.
`test/known/stock_three_holders.py` shows that. Ending it needs the winner logged as issued on two replicas before its
release. `spec/stockslot.pml` models only clusters with a witness.

**Test:** `TestThreeKeyHoldersSignNoLoserAfterLogLoss`, `TestTieOfThreeKeyHoldersNeedsRefutedRival`,
`TestExportOfThreeKeyHoldersCarriesNoUndecidedVote`.
