# A genesis that was corrected after rounds of nil votes never launched (signer-3)

**Found by:** a model that wrote none of the code, with an application that rejected every proposal.

**Symptom:** Every `signer pin --never-launched` succeeded, and all keys stayed fenced with all of the power online.

**Cause:** The marks stay, but the corrected chain has no certificate of their round. A halt proof counts no attester above the proven round, and only votes advance that.

**Fix:** The correction is refused once a key has left round 0, and names the remedy that works: a new chain ID.

**Not built:** A halt proof that accepts the marks of the former genesis. An attester's own word would then raise the round, so one liar could close any number of rounds.

**Cost:** Such a launch needs a new chain ID. [The first design](../decisions/one-genesis-per-chain-id.md) meant to allow it, but had no test above round 0 with running nodes.

**Test:** `signer/admin` `TestCorrectionNeedsRecordsThatWouldShowBlock/later_round`.
