# A genesis file without validators was refused

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** `node init` failed for a chain whose `InitChain` supplies them, as those of the Cosmos SDK do.

**Cause:** The node needs a validator set before its deferred `InitChain`.

**Fix:** It starts from a placeholder whose private key nobody has, which `InitChain` does not see and must replace.
`signer pin` refuses to pin the placeholder.

**Test:** `TestLeaveGenesisValidatorsToInitChain`.

**Cost:** No quorum of that set exists, so the launch waits 30 s.
