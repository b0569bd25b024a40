# Accepted evidence was lost in a restart

**Found by:** a model that read the documents of 0.4.0 (K32); another reproduced it.

**Symptom:** Every node accepted `broadcast_evidence` at a halt height. After their restart the offender was never punished.

**Cause:** Pending evidence was only in memory.

**Fix:** A node keeps the evidence that it has accepted or detected in `data/evidence`, one file for each offender, so that a write has at most 65 items.
`broadcast_evidence` answers after the write. Evidence that the node detects itself is written in the background, since votes share that goroutine.

**Cost:** Two flushes for each new item.

**Test:** `TestAcceptedEvidenceSurvivesAPowerLoss`.
