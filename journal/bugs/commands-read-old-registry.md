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
Three alternating runs on three cores, with the median of five commands in each:

| Command | Keys | 0.4.0 | With the fix |
|---|---|---|---|
| `signer set-operator` | 60 | 101 to 133 ms | 121 to 134 ms |
| `signer set-operator` | 5,000 | 936 to 1,129 ms | 1,199 to 1,251 ms |
| `key list` | 60 | 24 to 30 ms | 40 to 42 ms |
| `key list` | 5,000 | 137 to 163 ms | 253 to 286 ms |
| `signer status` | 5,000 | 513 to 653 ms | 585 to 618 ms |
