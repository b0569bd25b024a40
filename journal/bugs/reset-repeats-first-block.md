# A reset chain repeated the block of the trust root

**Found by:** a model that wrote none of the code, with `unsafe-reset-all` and an unchanged genesis file.

**Symptom:** After the loss of its log, or a recovery from a backup of the launch, a CometBFT key signed 26 to 29 of 45 heights again. No command stated anything.

**Cause:** The stored root was block 1 for ten minutes. That block has the genesis time and no commit, so every launch can repeat it.

**Fix:** A first block is stored without its hash, and the next block replaces it at once. A recovery from a home without a hash makes the key's claim floor pending, so
the key waits for `signer resume --never-reset`. That also covers every home of 0.4.0, whose roots have no hash and were renewed only with the validators.

**Open:** Replicas that are restored from backups without a hash still follow any chain above the root's height. A pending floor in a restored registry would also reach
running peers, and stop their next claim.

**Tests:** `chainwatch` `TestFirstBlockIsNoLastingRoot`, and `test/stock` `TestMockChain/RecoveryWithoutBlockNeedsStatement`.
