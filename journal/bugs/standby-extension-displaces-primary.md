# A standby's bad vote extension displaced its primary's

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** Only a standby's application lost its price feed, and the key was missing from 21 of 21 commits.

**Cause:** Every node keeps the first signed extension of a key, and a failing application answers first.

**Fix:** A node has its own extension signed only if its own `VerifyVoteExtension` accepts it. That call is deterministic, so no other node would have accepted what is withheld.
A delay at the standby would not have covered a failing primary.

**Cost:** One more call for each key and precommit, which CometBFT does not make. A valid but poorer extension of a standby can still win.

**Test:** `TestKeySignsNoExtensionThatItsOwnApplicationRejects`. With real processes, the key missed 0 of 21 commits.
