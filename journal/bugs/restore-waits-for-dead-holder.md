# A restore waited five minutes for a dead holder

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** A needed validator with an external application kept the chain halted, although a live peer had another
snapshot. Its status was clean.

**Cause:** A Cosmos SDK application aborts every offer after an abandoned one, so no external application ever abandoned
one early.

**Fix:** A validator of a halted chain abandons the restore like the built-in application, once a peer proves another
snapshot. Other nodes still wait, and all report the stall.

**Test:** `TestValidatorOfHaltedChainReplacesStalledSnapshot`.

**Cost:** In that case a Cosmos SDK application stops the node, and both must be restarted.
