# An export during a large slash gave a genesis file that no node accepted

**Found by:** two models that wrote none of the code, testing clients and the tools of operators.

**Symptom:** `InitChain` refused an `elapsed_blocks` above the unbonding period.

**Cause:** The limits of a block on slashes and payouts, which are new, can make an unbonding overdue.

**Fix:** The export caps the value, so the entry is paid in the first block.

**Test:** `TestExportWithOverdueUnbondingsStartsAChain`.
