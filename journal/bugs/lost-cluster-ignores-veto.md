# A lost cluster that returned ignored its replacement's veto

**Found by:** a model that wrote none of the code, testing the fix for second recoveries.

**Symptom:** A cluster was recovered in a halt, with `confirm-moved`, and started again in that halt. Both were unfenced, and signed conflicting proposals.

**Cause:** Only another replacement obeyed a veto by the consensus key. A unit test asserted that for a moved copy.

**Fix:** Every other cluster obeys an unfenced replacement. A fenced one names the claims whose machines it replaces, and those obey too.
Obeying every veto was rejected: the blocked recovery of a migration's source would then fence its restarted target.

**Tests:** `TestReplacedClusterObeysItsReplacement`, `TestTargetDisregardsFencedReplacementOfItsSource`, `TestLostClusterThatReturnsStaysFenced`,
`TestLostTargetThatReturnsStaysFenced`, and with the real binary `TestReplacementVetoesLostClusterThatReturns`.

**Cost:** If the lost cluster returns while its replacement still requests a halt proof, each can veto the other. The operator then stops one, and
repeats `confirm-moved`.

**Unchanged:** A fenced replacement with a higher tag can fence one whose halt proof has just arrived. It has disregarded that one's veto, so otherwise
both could sign (`TestLateVetoOfHigherFencedReplacementRevokesHaltProof`). A veto needs a request in flight, so a later recovery cannot do that
(`TestSecondRecoveryDoesNotFenceUnfencedFirst`).
