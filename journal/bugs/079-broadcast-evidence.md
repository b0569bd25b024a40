# One `broadcast_evidence` request crashed a node

**Found by.** A model that wrote none of the code, testing the RPC with bad input.

**Symptom.** Evidence with a timestamp in the year 0 ended the process. Deeply nested JSON took gigabytes.

**Cause.** Nothing checked the unsigned timestamp before `Evidence.Bytes`, which panics. cmtjson decoded any registered type, recursively,
before the type was checked.

**Fix.** The pool refuses evidence that does not encode. The RPC checks the size and the type first, and decodes into the concrete type.

**Test.** `TestEvidenceThatCannotBeEncodedIsRefused`, `TestEvidenceIsCheckedBeforeItIsDecoded`.
