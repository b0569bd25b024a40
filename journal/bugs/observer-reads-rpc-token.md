# Observers and audit files got the secrets of RPC URLs (operator-12)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** An observer's status and the logs had the URL's user name. A token in the path or query also reached the audit record.

**Cause:** The chain watcher hid only the password, and the registry's redaction only the user information.

**Fix:** Only the scheme, host and port remain, in the status, the logs, an observer's registry and recorded commands. An error about a missing passphrase file
no longer repeats the variable's value, which may be the passphrase. Audit entries that 0.4.0 has written keep their paths, so replace such tokens.

**Test:** `TestRedactionLeavesOnlySchemeAndHost`, `TestObserverReadsNoRPCPassword`, `TestMissingPassphraseFileIsNotNamed`.
