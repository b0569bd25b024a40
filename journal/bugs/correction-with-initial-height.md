# A genesis with an initial height could not be corrected

**Symptom:** `signer pin --never-launched` refused to replace a genesis with an `initial_height` above 1, even before any node had started. A script in `test/known` showed it.

**Cause:** A trust root does not say whether it is at its chain's first height, so any root above 1 counted as a block.

**Fix:** The root's height counts as the first one if the corrected file starts there or later. Then the two chains share no height below the root, whatever that is.

**Open:** A key's vote at that height, or a lower initial height, still makes the pin permanent. Each replica takes any mark above 1 for a block, and a takeover needs every mark to be below the pin.
Storing the initial height with the root would end both, but replicas of 0.4.0 refuse a registry with an unknown field. That was not tried.

**Tests:** `signer/admin` `TestCorrectionNeedsRecordsThatWouldShowBlock`, which also shows the refusal of a lower height, and `test/known/correction_with_initial_height.py`.
