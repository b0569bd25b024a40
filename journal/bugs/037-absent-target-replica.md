# A migration left a target replica retired

Found by a model that wrote none of the code, testing stock CometBFT keys. With one target replica down, `key migrate`
exited with 0. That replica never signed, or the key stopped.

**Cause.** The import needed only a majority, no peer ends a retirement, and the command checked nothing afterwards.

**Fix.** A stock key arrives only if every replica answers, which is checked before the source retires it. The command
returns once the target can sign and has a node. For a replica that is restored to its retirement, status prints `signer
resume --key`, which also ends a migration whose target is lost.

**Tests.** `test/stock` `TestMockChain`: `MigrationNeedsEveryTargetReplica`, `ResumeEndsMigrationToLostTarget`.

**Cost.** Imports and recoveries need every replica too, and a migration waits while the key's nodes are down.
