# B103: a double vote is never slashed after a decoy, or if sent early

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** A validator first sent two nil precommits that differed in their time, or sent its conflicting votes one height early. No evidence committed.

**Cause.** The vote store reported one pair per validator and slot. The decoy pair is no evidence, and evidence of a later height is refused.

**Fix.** Only a pair with different CometBFT block IDs uses up the report. A third vote that is not stored is still compared. Conflicts of the next
height wait until it begins.

**Tests.** `TestReportDoubleVoteAfterDecoy`, `TestReportEarlyDoubleVoteOnceItsHeightBegins`.

**Cost.** None.
