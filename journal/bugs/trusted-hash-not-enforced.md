# A node followed a false chain past its trusted block

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** Former validators ran a second chain that was still below `trusted_height`. The node joined its consensus,
passed that height with another hash, and reported a false balance.

**Cause:** Only catch-up compared the hash, and nothing withheld answers below the height.

**Fix:** The executor compares it for every block, and at the start. Below the height, RPC refuses all methods about the
chain, since a false chain can stay there. A skip by snapshot first discards the blocks fetched since the setting was
made, which no hash would connect to the trusted one. A first version kept that height in memory, so a restart let them
survive. False blocks from before the setting stop the node when the repair of the gap reaches them.

**Test:** `TestRefuseAnotherBlockAtTrustedHeight`, `TestKeepNoFalseBlockBelowSnapshotOfTrustedChain`, and with real
processes `TestNodeNeitherServesNorFollowsChainWithoutTrustedBlock`. The original reproduction needed one more step,
`signer confirm-launch`, for its imported key.

**Cost:** A node serves no old block until it reaches `trusted_height`.
