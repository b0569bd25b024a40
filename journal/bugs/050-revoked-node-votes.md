# A revoked node kept voting

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** `credential revoke` exited with 0 and the node voted on: through a key holder with a full disk, with a certificate from another
admin home, across a site cut, and after a restore.

**Cause:** A majority acknowledged a change that each key holder must enforce. A failed write dropped the revocation. `issue` told no
replica. The witness relayed only a registry that the administrator had signed, and only if it brought a new entry.

**Fix:** A change succeeds only once every replica that the command or a peer hears has stored it; replicas report what their peers have
stored. Revoked serials apply from memory before any disk access. Key holders sign their registry for the witness, which keeps a signed copy
only if it extends the previous one. `issue` registers its certificates, and `revoke` also matches connected ones. With `--stop-signing` it
needs no lock, majority or writable home to begin.

**Tests:** admin/revoke_test.go and `TestEveryCommandKeepsItsRulesUnderFaults`.

**Cost and alternatives:** While a running replica cannot store changes, they exit with an error although they apply elsewhere. Registry
frames between replicas are over twice as large. Keeping the whole unwritten registry in memory was rejected: a restart would then undo a
growth.

An earlier release may have issued a certificate that no replica has seen. A revoked name therefore admits only certificates that this
release has registered. If a name is issued again, a replica restored from between the two commands refuses that node until a peer or
`signer status` updates it.
