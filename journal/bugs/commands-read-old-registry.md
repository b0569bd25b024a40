# Commands acted on an admin home's old registry (operator-5, operator-6, operator-7, signer-2, K72)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** With two administrators, `credential issue --add` stopped a signing key, `--all-keys` and `signer backup` omitted keys, and `key export` omitted the
genesis. `key migrate --credentials` dropped the target's keys of a stopped node. All exited with 0.

**Cause:** Each operation synchronized when it took the lock, and the command line had read the registry before. A backup never synchronized. The warning about dropped
keys needed the replaced file, and a migration kept a key only for a connected node.

**Fix:** The function that opens the home for every command synchronizes with a majority first, and a command that succeeds without that prints a warning. So do
`signer backup` and `key list`. `status --key` resolves its names after the exchange. `credential issue` selects its keys under the lock, and compares them with the
registry's latest credential. A migration refuses a name that has other keys in the target, unless one credential shows that it is the same node.

**Test:** `TestCommandsSeeChangesOfAnotherAdministrator` (real binary), `TestMigratingNodeKeepsItsKeysInTheTargetAndNamesAreNotMerged`.

**Cost:** One more exchange with a majority per command. If no majority answers and packets are dropped, it takes the handshake timeout of 5 s.
