# Restored replicas report `NOT SIGNING` until their first key is staked (operator-17, open)

**Found by:** a model that wrote none of the code, which followed the Kubernetes guide on real processes of 0.4.0.

**Symptom:** `signer status --wait` ran to its timeout, and `/readyz` was 503, until the key was staked.

**Cause:** Without an intact record, a key counts as unstaked only if another key shows that the proven validators are current.

**Failed attempt:** The key also counted as unstaked while its node's last proven block was recent. The original script passed. But a node without a vote to
request sends no further proof, so 38 of 40 later samples said `fenced` again. The change was dropped. A fix needs such a node to keep sending proofs.

**Workaround:** The guide now stakes the first key before it waits for `ready`.
