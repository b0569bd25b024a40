# A locked-out home overwrote a valid credential

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** `credential issue` from a home older than a rotation succeeded, and the node stopped signing at its next reconnection.

**Cause:** The command asked no replica.

**Fix:** Node and observer certificates are registered on a majority before their files are usable.

**Tests:** `TestLockedOutHomeIssuesNothing`.

**Cost and alternatives:** `issue` and `observer` need a running majority, or the stopped homes beside the admin home.
