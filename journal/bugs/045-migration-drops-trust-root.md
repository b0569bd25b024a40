# A migration dropped the trusted validators

Found by a model that wrote none of the code, testing stock CometBFT keys. The target signed on another network that the
source had distrusted.

**Cause.** Only the roots of Haltsafe chains were copied.

**Fix.** A stock root travels with the key in a migration or a recovery, unless other keys of the target rely on its own.

**Tests.** `test/stock` `TestMockChain`: `MigrationCarriesTrustedValidators`.
