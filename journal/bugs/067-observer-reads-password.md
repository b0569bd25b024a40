# An observer read RPC passwords

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** They were in the JSON status and in the observer's registry, and in the journal for a URL without a scheme.

**Cause:** Only the journal removed them, with a pattern that needed a scheme.

**Fix:** One function removes user information from the status, the journal and every registry that an observer receives. Observers get no
signed registry, which cannot be redacted.

**Tests:** `TestObserverReadsNoRPCPassword`.

**Cost and alternatives:** An observer that reaches only the witness learns no new keys, and reports them as unknown.
