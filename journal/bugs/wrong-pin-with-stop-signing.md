# A wrong pin with `--stop-signing` could not be undone

**Found by:** an earlier check of the promises, which called it unavoidable. A model that wrote none of the signer
reproduced it.

**Symptom:** After the pin was corrected, the key counted as restored, and a chain that needed it stayed halted.

**Cause:** The flag declares a relaunch, so the replicas discarded the former chain's locks, certificates and pending
claims.

**Fix:** The log keeps that state under its genesis hash. A pin of that genesis brings it back, with every slot closed
that was used meanwhile. Evidence of a restore drops it.

The registry's marks now hold fenced rounds. They had been rounded up by two heights, which would have closed the halted
height.

**Test:** `TestPinOfFormerGenesisRestoresLockAndKeepsLaterMark`, `TestChainResumesAfterWrongPinOfKeyThatItNeeds` (real
binary).

**Cost:** Each replaced genesis adds one copy of its keys' records to every snapshot.
