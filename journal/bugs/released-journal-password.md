# Observers read an RPC password in journal entries of 2c8fdea

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** The entry of `signer attach` showed the password of a URL without a scheme.

**Cause:** Command lines were redacted only when written.

**Fix:** A replica also redacts them when it serves them.

**Test:** `TestObserverReadsNoRPCPasswordInUnredactedJournalEntry`.

**Cost and limits:** The stored entry keeps the password until its segment is deleted.
