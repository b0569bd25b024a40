# Restored replicas report `NOT SIGNING` until their first key is staked (operator-17)

**Found by:** a model that wrote none of the code, which followed the Kubernetes guide on real processes of 0.4.0.

**Symptom:** `signer status --wait` ran to its timeout, and `/readyz` was 503, until the key was staked.

**Cause:** Without an intact record, a key counts as unstaked only if another key shows that the proven validators are current.

**Failed attempt:** The key also counted as unstaked while its node's last proven block was recent. The original script passed. But a node without a vote to
request sends no further proof, so 38 of 40 later samples said `fenced` again. The change was dropped.

**Fix:** The node's report says that the key has neither power nor a claim, once the node has seen a recent block. It is sent only when it changes, so no further proof is needed.
A node that falls behind afterwards keeps that state, as it does beside an intact record. Nodes of 0.4.0 do not send it.

**Tests:** `signer/session` `TestNodeReportsKeyWithoutStakeOnlyOnLiveChain`, and `test/known/restored_before_first_stake.py`.
