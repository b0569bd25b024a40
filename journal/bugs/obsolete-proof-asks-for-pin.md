# A lagging node made the status ask for a pin

**Found by:** an intermittent failure of `TestReplicaRestoredFromBeforeGrowthDoesNotSignAlone`.

**Symptom:** During a halt, status asked for `signer pin` and hid the real remedy, after a standby had started at height
0.

**Cause:** The standby's proof of height 1 does not follow from a later trust root. Only the next verified proof cleared
that error, and a halt has none.

**Fix:** Status ignores the error of a proof below a verified height, while a node of the pinned chain is attached. The
proof is still refused.

**Test:** `TestLaggingNodeDoesNotMakeStatusAskForAPin`.
