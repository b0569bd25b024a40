# The result of the RPC method `genesis` was read as another chain

**Found by:** a model that wrote none of the code.

**Symptom:** `signer pin` and `node init` accepted a saved `.result.genesis`, which is how one joins a CometBFT chain, with the right chain ID and another genesis hash. A pin is permanent.

**Cause:** That format lacks the block interval, the rules version, the claims and the predecessor. Since 0.5.0 reads CometBFT's files, it took the document for a new chain's.

**Fix:** The document states `haltsafe_genesis_hash`. A file that gives another hash is refused, with the advice to use `/genesis.json`. A chain that began from a CometBFT file with the default interval still reads back.

**Tests:** `TestServedGenesisIsNotReadAsAnotherChain` and `TestServedGenesisOfCometBFTFileKeepsItsHash`.
