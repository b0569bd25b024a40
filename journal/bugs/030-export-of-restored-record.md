# A restored cluster exported an empty history

Found by a model that wrote none of the code, testing stock CometBFT keys. With its node at a height before the key joined,
a restored cluster exported mark 0. A second model got the same from a migration's target that was restored to its
`--prepare` state.

**Cause.** A record counted as complete if it had no fence, which a key outside the validators never has, or if it was
retired while the registry said activated.

**Fix.** Both cases also need an intact log, or a lease in this process. A commit with a precommit above the mark refuses
the export too. `signer resume --key` ends a retirement that no export has followed.

**Tests.** `test/stock` `TestMockChain`: `RestoredRecordIsNotExported`, `RestoredRetirementIsNotExported`.

**Failed.** `State` cannot show that a retired log is intact: it is always "restored" there. The replica now reports its
provenance.

**Cost.** A restored key that is no validator cannot be exported until it has a lease.

A model that checked the fix still got a stale export after a stop was cleared. The height of a stop now counts as such a
commit (`ClearedStopStillRefusesExport`).
