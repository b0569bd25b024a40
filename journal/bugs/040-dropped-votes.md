# An export or a migration dropped votes that a halted chain needed

Found by a model that wrote none of the code, testing stock CometBFT keys. The chain stayed halted with all power online.

**Cause.** A state file had no signature, without which a key file cannot repeat its vote. A migration carried only the vote
at the mark.

**Fix.** The export signs the last vote. A migration carries each of the last four that `ChooseVote` decides.

**Tests.** `test/stock` `TestMockChain`: `MigrationAndExportCarryVotesOfHeight`.
