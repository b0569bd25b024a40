# The audit record keeps a URL that follows a socket path

**Found by:** a model that wrote none of the code. It is reproduced in a unit test only.

**Symptom:** `RedactArguments`, which prepares command lines for the audit record, leaves `--rpc unix:///a,https://h/TOKEN` unchanged. The flag takes one address, so this needs a mistyped list.

**Cause:** `chainwatch.RedactURLs` matches up to the next space or quote, and keeps a whole match that starts with `unix://`.

**Fix:** None was tried.

**Test:** `registry` `TestRedactionKeepsURLAfterSocketPath` is the expected failure.
