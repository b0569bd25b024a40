# A node that lost its application saved no transactions

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** In a planned restart, each application was stopped just before its node. All 100 accepted transactions were lost.

**Cause:** Only a signal led to the handover. A node that exited with an error skipped it, at the origin and at its holder.

**Fix:** Every exit after the start saves the file.

**Test:** `TestNodeThatLosesItsApplicationSavesItsTransactions`, through the binary.

**Cost:** None.
