# A recovery trusted the former height of a postponed reset

**Found by:** reading the code, and then reproduced with real processes.

**Symptom:** A cluster and its standby pinned a reset with `--former-height`. It was postponed, and only the cluster undid its pin. That signed 60 more blocks and
was lost. After the reset and `signer recover` to the standby, 131 slots were signed twice.

**Cause:** The recovery accepted the standby's stored statement. Nothing in either home need show that the former chain has continued since.

**Fix:** A recovery to a cluster with another genesis needs its own `--former-height`.

**Test:** `TestRecoveryDoesNotTrustFormerHeightOfPostponedReset` (real binary).

**Cost:** An operator who prepares a recovery, pins the reset and then recovers states the height twice. A standby that nodes use without any recovery still relies on
its pin, which is then a [false statement](../limits/false-statement.md).
