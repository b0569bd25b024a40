# `signer recover` waited for a key that was no validator

**Found by:** a model that wrote none of the code, testing the runbooks.

**Symptom:** The command failed at its timeout although every validator signed.

**Cause:** It waited for a claim of each key.

**Fix:** A key without power or claim counts as recovered once another key has shown that the chain's height is current.

**Tests:** `TestRecoveryDoesNotWaitForUnstakedKey`.
