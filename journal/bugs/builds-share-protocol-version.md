# The two builds of 0.4.0 banned each other

**Found by:** two models that wrote none of the code, testing 0.4.0 (POOL-9, consensus-8).

**Symptom:** After a switch from relays to the mesh at a halt height, commits resumed only after a minute.

**Cause:** Both data paths spoke protocol version 3, so the handshake succeeded, and the first message earned a ban that outlasted the peer's upgrade.

**Fix:** 0.5.0 speaks version 4. The handshake names the mismatch, and bans nobody.

**Tests:** `TestNegotiateHighestCommonVersion`, and `TestPendingTransactionsCommitAfterAnUpgradeAtHaltHeight` for both builds.
