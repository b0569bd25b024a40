# A launch without a block can already have votes

**Found by:** a model that wrote none of the code.

**Symptom:** An application rejected every proposal of the first height. The replicas returned from their backups, and the operator confirmed the launch, as the status advised for a chain without a block.
Each key then signed a prevote of a used round again.

**Cause:** The statement makes a restored record count as complete, which needs two facts: no block, and no vote of the key. The status and the runbook asked only for the first.

**What was avoidable:** The status, the help and the runbook now ask for both, and advise a new chain ID otherwise. A node that kept running already refuted the statement: its challenges carry the key's highest
signature, and a majority below that stays restored. In this case the nodes restarted, and forgot it. A node now syncs each key's highest signature of the first height to `blocks/launch-signatures` before it sends it,
and shows it again after a restart. The key then stays fenced, and the status names the lost signature and the remedy. `confirm-launch` itself still succeeds, since only the next attestation finds the gap.

A separate refusal in the node was not needed, and would have to repeat the signer's rules for migrations and lagging replicas. The cost is one durable write for each step of the first height.

**Why no refusal can cover the rest:** If the nodes lose `data/` too, all homes equal those of a first launch from backups, which must work. A new node that attests before the old one returns is the same case.
Where another operator's signer remembers the rounds, the halt proof already closes them.

| Option | Result |
|---|---|
| The admin home refuses a second statement after a change of logs | It misses this case, in which the first launch needed no statement |
| Refuse keys that were generated for this chain, as [for CometBFT keys](../bugs/launch-on-lost-logs.md) | No replica could launch a chain from a backup, as every container does |
| Close the first rounds after a statement | Nothing bounds the rounds of the failed launch |

These options are reasoned, and were not built.

**Tests:** `test/known/launch_refuted_by_nodes.py`, `TestKeepHighestSignatureOfFirstHeight`, and the expected failure `test/known/launch_after_lost_votes.py`.
