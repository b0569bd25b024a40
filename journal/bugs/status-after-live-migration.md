# The target of a live migration reported "not signing" for a block

**Found by:** a model that wrote none of the code, checking a record of statuses.

**Symptom:** As `key migrate` returned, the target's status was critical: "its nodes request no votes".

**Cause:** The status compared the chain's height with the mark, and the uptime with the last signature. A target has neither before its first vote.

**Fix:** A validator's key counts as signing in the first five heights of a claim that has brought it from another cluster, as it does within five
heights of its mark.

**Test:** `TestKeyIsSigningBeforeFirstVoteAfterMigration`.

A later run was critical because the witness had replied at that claim's first height, and the key holders just before it. That now counts as a
migration in progress (`TestTargetReportsNoOutageWhileOnlyWitnessIsAtFirstHeight`). Neither fix has a cost.
