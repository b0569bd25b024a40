# A small block limit stopped every node

**Found by:** a model that read the records of 0.4.0 (K37).

**Symptom:** An external application set `block.max_bytes` below 1 MiB, or left ed25519 out of `pub_key_types`. CometBFT allows both. Every node exited at that block, and again at each start.

**Cause:** One limit bounded the whole block, and a block needs room for the commit of 2,500 validators and for claims, which CometBFT's lack.

**Fix:** Under rules version 5, the block keeps 1 MiB, and the application's limit bounds its transactions: in `max_tx_bytes`, in validation, and in the pool, which admits transactions of half that size.
Applying the limit to the whole block was rejected: a low vote would then leave no room for the claims that unfence signers.
In CometBFT, `pub_key_types` restricts only later validator updates, so the list is now accepted, and a key of another type still stops the node.

**Tests:** `TestSmallBlockLimitBoundsTransactions`, `TestSmallBlocksAndOtherKeyTypesNeedFifthRules`, and `small_block_limit_update.py`. That script's former update left `evidence.max_bytes` above the block limit, which CometBFT refuses too.
