# A second recovery did not ask about the first

**Found by:** a model that wrote none of the code, reading the fix for lost targets.

**Symptom:** A lost cluster was recovered twice in one halt. Both replacements asked only whether the lost cluster was dead, and both were unfenced.

**Cause:** Nothing on a halted chain names the first replacement. It vetoed the second, but with a replica key that the second did not know.

**Fix:** A key holder that relies on a statement about another cluster vetoes every request of its key, with the consensus key.
A first version vetoed only the identity that it replaced, and a cluster of three outvoted that. The statement that the status asks for includes
every cluster to which the lost one was recovered earlier, since a replacement that is cut off cannot veto.

**Tests:** spec/handover.pml with `STATEMENT_OMITS_EARLIER_RECOVERY`, `TestFirstReplacementOfLostTargetVetoesSecond`,
`TestOneOfTwoRecoveriesResumes`, `TestReplacementOfTargetVetoesRecoveryToSource`, and with the real binary
`TestFirstRecoveryVetoesSecond`.

**Alternative:** Attesters could store the replacement as a pending claim. They keep two targets per key, so a third recovery would pass unseen.
