# The loser of a split slot never gave its stock node the winning vote

**Found by:** a model that wrote none of the code, testing failovers.

**Symptom:** One replica lost packets for 0.5 s, and the primary crashed before it sent its prevote. The standby was
refused that slot, and a chain that needed the key stayed halted.

**Cause:** A replica asked its peers only about a closed slot in which it had no vote of its own.

**Fix:** It also asks after its own has lost, and replaces that with one that a majority holds.

**Test:** `signer/lease` `TestLoserOfSplitSlotReturnsTheWinningVote`.

The first version [signed twice](adopted-vote-is-not-logged.md). Now every key holder logs the winner, with a replicated ballot, before it releases it
(`stockslot.pml`, `WINNER_IS_NOT_LOGGED`; `TestLoserLogsWinnerBeforeRelease`, `TestFirstKeyHolderRepeatsWinnerOfSplit`). That costs one flush for each query.
