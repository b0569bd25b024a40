# A recovery within one cluster ignored --former-height

**Found by.** A model that wrote none of the code, testing restores.

**How it showed.** `signer recover --former-height` without `--to`, as the runbook had it, succeeded, and 80 slots below that height were signed twice.

**Cause.** The height is applied while keys are copied, and a recovery within one cluster copies none.

**Fix.** The command refuses that combination, and names `--to` and `signer pin`. The runbook and the error of `signer restore` name `--to`.

**Test.** `TestRecoveryWithinClusterRefusesFormerHeight`.
