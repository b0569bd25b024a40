# A migration dropped an attachment

Found by a model that wrote none of the code, testing stock CometBFT keys. The target had the node without `--rpc`, and the
lease expired.

**Cause.** An existing attachment was skipped, whatever its key and addresses.

**Fix.** It gets the missing RPC addresses. One of another key refuses the migration before the source retires anything.

**Tests.** `test/stock` `TestMockChain`: `MigrationCompletesAttachment`.
