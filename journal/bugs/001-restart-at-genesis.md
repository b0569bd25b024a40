# A key without a history restarted its chain at height 1

**Found by:** a model that wrote none of the code, testing recovery.

**Symptom:** After `signer recover`, `key import --no-history` or a repeated `key reuse`, a key with over two thirds of the genesis power
proved a halt at height 1 with itself, beside an empty node. The chain forked.

**Cause:** An imported record counted as intact whenever the proven height was 1. Any empty node proves that height.

**Fix:** The exception is gone, for logs of earlier releases too. `signer confirm-launch` states that the chain has no block. It names the
genesis hash and the running processes, lives in memory, and is refused once a node, trust root, claim or mark shows a later height. The
status mentions it but never prints it as the command to run.

**Tests:** `TestKeyWithoutHistoryDoesNotRestartChain` (real binary) and replication/launch_test.go, which replaces
`TestImportedKeyIsIntactOnlyBeforeFirstBlock`. The reproductions through `reuse` and `import` needed the new step for their first launch.

**Cost and alternatives:** A launch with imported or reused keys has one more step. A flag of `reuse` was rejected, because rebuilding a
signer repeats it.
