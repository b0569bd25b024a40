# A repair never ended

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** Blocks stayed missing although peers held them: if two holders differed in an `index` flag, if one had the
first release's incomplete events, or if nobody held the blocks just above.

**Cause:** Any difference between two peers failed the batch, and only the node's own next header could authenticate
one.

**Fix:** The comparison ignores the flags and incomplete results, asks further holders until a majority agrees, and
reports a tie in status. Peers state their highest intact range, and a header inside a gap is checked by the trust rule.
Checking commits upward from the gap's lower edge was rejected: validators who left long ago could fill an archive's gap
with false history at any later time.

**Test:** `TestRepairOnlyWithConfirmedEvents`, `TestIgnoreIncompleteEventsOfFirstRelease`,
`TestRepairBlocksBelowHoleThatNoPeerHolds`.

**Cost:** The last block below such a hole stays missing, since no header proves its results.
