# A key without any record cannot know of a reset

**Found by:** reading the code, while fixing [resets without marks](../bugs/reset-pinned-without-marks.md).

**Symptom:** A chain is reset under its chain ID, and every log of a key is lost. The replicas return from backups that
predate the first pin, and the operator pins the new genesis. It signs its old heights again.

**Why no fix is possible:** Those homes, the new genesis and every message of the new chain equal those of a run in which the former
chain never existed. There the key must sign. The two votes conflict because CometBFT's sign bytes, which light clients verify, name only the chain ID.

**Test:** `test/known/reset_without_record.py`. A home or record that names the former genesis [is refused](../decisions/one-genesis-per-chain-id.md),
and so is [a recovery from one that names none](../bugs/home-that-names-no-chain.md). So is [an import without a history](../bugs/import-without-history.md).
The same refusal after a restore would stop every first pin of replicas that start from backups, as they do in containers.

**CometBFT keys:** The same holds for a home that names no block of the former chain (`test/known/stock_reset_without_root.py`). It also holds if the new chain
has passed that block and its RPC has pruned it: the home, the lost logs and the RPC's headers then equal those of a restore on the original chain.
Refusing there would end every recovery from a backup older than the node's retention.
