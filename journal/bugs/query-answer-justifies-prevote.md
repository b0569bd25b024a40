# The answer to a query justified a stock prevote against the lock

**Found by:** `TestPeerProofCompletesNoRefusedPrevote`, in 2 of 6 runs in which all processes were paused for 2 to 4 s at random.

**Symptom:** A cut-off replica had recorded a prevote against the key's lock, and the witness had adopted it in a peer proof. After a pause, it was signed.

**Cause:** A replica that takes a peer for dead queries the slot. The answer repeated the query's node ID, which in an acknowledgement states
that the sender has checked the prevote against its lock. The witness had not.

**Fix:** The answer has the node ID of the answering replica's own entry, as an acknowledgement does. No cost is known.

**Tests:** `test/stock` `TestQueryAnswerCompletesNoRefusedPrevote`, and `signer/lease` `TestQueryAnswerJustifiesNoRefusedPrevote`.
