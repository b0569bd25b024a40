# The audit record kept the token of a `wss://` URL

**Found by:** a model that wrote none of the code.

**Symptom:** `signer attach --rpc wss://HOST/TOKEN` was refused, and recorded with its whole URL, which every observer can read.

**Cause:** The redaction knew only the schemes that the command accepts.

**Fix:** It covers every scheme except `unix`.

**Test:** `registry` `TestRedactionLeavesOnlySchemeAndHost`.
