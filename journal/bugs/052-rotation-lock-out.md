# `credential rotate admin` locked the administrator out

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** After two overlapping rotations, or about 816 in sequence, the replicas refused the admin home and all its backups.

**Cause:** The certificate was installed before any replica had accepted it. It could be approved by a revoked predecessor, and it carried
every earlier approval until it passed the limit of TLS.

**Fix:** The rotation holds the cluster's lock and reloads the credential. It registers the certificate on a majority, then installs it,
then revokes the predecessors. A certificate carries at most 256 approvals.

**Tests:** `TestOverlappingRotationsKeepAccess` and `TestCertificateFitsHandshakeAfterManyRotations`.

**Cost and alternatives:** A replica that has missed more rotations than that accepts the administrator only after a peer has updated it. If
all have, `signer recover` moves the keys. Keeping every 64th revoked credential would avoid that, but leaves old keys in the home.
