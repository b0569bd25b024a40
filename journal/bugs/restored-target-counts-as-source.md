# A restored migration's target stayed suspended

**Found by:** the simulator, in [seed 15130](../decisions/many-keys.md#results) of commit `f860e1a2`.

**Symptom:** A key is handed over in a halt at height H, its claim commits at H+1, and the chain halts at H+2, at a bare quorum. After a restore of the target, the key stays fenced although `key migrate` repeats.
It needs neither several keys nor a shared node.

**Cause:** The target has lost its coverage of H+1, and gets the handover of H again. To cover H+2, over 2/3 must have stored the claim before any request of the source above H.
At a bare quorum that includes the target's own attestation, and its emptied log has lost the claim. Whichever request comes first then disqualifies it for good:

1. Its own. The committed claim lists the target, so its node asked for a halt proof of the next height. Attesters take a request without a handover for one of the source.
2. That of the source, if it was restored too. The source's next retirement carries its request to the target, and keeps height H if a node relays the former receipt.

**Fix of the first:** A node requests nothing for a cluster whose claim is not in force yet, unless that has a handover. No replica rule has changed.
A live migration's target that restarts in such a halt now gets its proof one height later.

| Restored, in 80 runs each | Stalls before | After |
|---|---|---|
| The target | 9 | 0 |
| Both, and they start together | 43 | 17 |
| Both, and the source starts 5 s earlier | 18 | 17 |
| Both, and the target starts 2 s earlier | 40 | 13 |

**Still open:** The second. That request is real, and an attester that has lost its log cannot know whether it has answered it. Not counting it would weaken the rule of `spec/coverage.pml`.
The target's status names the remedy: stop the source for good, and run `signer confirm-moved`.

**Tests:** `simulator` `TestHandoverResumesAfterRestoreOfTarget`, the expected failure `TestHandoverStallsAfterRestoreOfBothClusters`, and `TestStatementEndsStallAfterRestoreOfBothClusters`.
