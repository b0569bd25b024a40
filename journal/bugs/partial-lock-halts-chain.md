# A partial lock halts a CometBFT chain that has not committed its block

**Found by:** a model that wrote none of the code, checking [the lock that a resume takes](resume-ignores-shown-lock.md).

**Symptom:** The key precommits a block that no node commits. Its node and replicas lose their data, and the new node's RPC shows the precommit.
After `signer resume`, the key refuses that node's nil prevote, and a chain that needs it halts (`test/known/stock_partial_lock.py`).

**Cause:** That fix, before which the chain resumed. Six bytes of the block's hash are too few to sign a substitute, and the signer cannot
know that no node has committed the block.

**Open:** No fix was attempted. Restarting the node does not help, and the status no longer suggests it for that node. `key export` to the node's key file resumes
the chain, and is safe only if no node has committed the block.
