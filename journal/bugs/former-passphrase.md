# A former passphrase decrypted later keys

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** With a former `keys/identity.age`, it opened key files from after `signer change-passphrase`.

**Cause:** The command encrypted the same identity again.

**Fix:** It adds an identity, to which later keys are encrypted. A running replica reads its public key from `keys/recipient.txt`. If a
command stores a key in that replica's home, the replica obtains it over TLS. The second of two overlapping changes is refused.

An earlier backup could still fetch later keys from the replicas, so the runbook and the command now ask for a rotation of its certificate.

**Tests:** `TestFormerPassphraseOpensNoLaterKeyOfRunningReplica`, `TestOverlappingPassphraseChangeLosesNoKey`.

**Cost and alternatives:** 2c8fdea cannot open a store with two identities. Existing key files are not rewritten: they lay beside the former
identity file, so a copy has them too.
