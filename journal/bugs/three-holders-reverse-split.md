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
A key holder now logs its own vote as issued before the release, unless both peers hold it, at the cost of a flush. So a vote that a
surviving replica has released is repeated (`TestThreeKeyHoldersRepeatWinnerAfterLogLoss`).

The model then found another double signature: after the third had closed the tie, a restore of one rival left the other unopposed.
Such a slot now stays closed (`LOST_LOG_IS_UNUSED`, `TestRestoredLogHidesNoTie`, `TestSuccessiveLogLossesHideNoTie`).

**Open:** an undecided tie closes the slot if the third restarts, even with its log (`test/known/stock_three_holders.py`).
A restarted replica cannot tell its own log from one that was rolled back after it had released either vote, and a peer proof must survive
that. A witness can decide, because it releases nothing. Giving the third key holder that property means that it waits until the vote's owner has
logged it as issued, which is a new message and a second round trip. Logs from before such a change would still be undecidable.

**Test:** `TestThreeKeyHoldersSignNoLoserAfterLogLoss`, `TestTieOfThreeKeyHoldersNeedsRefutedRival`,
`TestExportOfThreeKeyHoldersCarriesNoUndecidedVote`.
