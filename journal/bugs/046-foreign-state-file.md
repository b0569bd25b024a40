# Foreign and ambiguous state files were accepted

Found by a model that wrote none of the code, testing stock CometBFT keys. `my-test-1-consensus.json` passed for chain
`test-1`, and the last of two `height` fields won.

**Cause.** The name was matched by its suffix, `encoding/json` allows duplicates, and the command never passed the pinned
genesis hash.

**Fix.** The name must be the chain ID, with or without its numeric revision. A duplicate field and another genesis hash are
refused.

**Tests.** `interchange` `TestReadFilesAsTmkmsNamesThem`, `TestRefuseDuplicateField`. `test/stock` `TestMockChain`:
`RecordOfAnotherGenesisIsNotMerged`.
