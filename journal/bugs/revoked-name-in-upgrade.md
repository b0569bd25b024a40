# `credential revoke NAME` succeeded while a key holder of 2c8fdea served that name

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** A node whose certificate a second admin home had never registered returned, and voted.

**Cause:** Format 2 has no revoked names.

**Fix:** The command revokes the registered certificates, and then names such a key holder and exits with 1.

**Tests:** `TestClusterIsAdministeredDuringRollingUpgrade` (real binaries).

**Cost and alternatives:** It exits with 1 even if no such certificate exists, since no home can know. A revocation by serial succeeds.
