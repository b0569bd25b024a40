# A launch without a block can already have votes

**Found by:** a model that wrote none of the code.

**Symptom:** An application rejected every proposal of the first height. The replicas returned from their backups, and the operator confirmed the launch, as the status advised for a chain without a block.
Each key then signed a prevote of a used round again.

**Cause:** The statement makes a restored record count as complete, which needs two facts: no block, and no vote of the key. The status and the runbook asked only for the first.

**What was avoidable:** The status, the help and the runbook now ask for both, and advise a new chain ID otherwise.

**Why no refusal can cover it:** The homes are the same backups as at a first launch from backups, which must work. A node stores no vote, since the signer is its write-ahead log.
Where a running node or another operator's signer remembers the rounds, the halt proof already closes them. Here none does.

| Option | Result |
|---|---|
| The admin home refuses a second statement after a change of logs | It misses this case, in which the first launch needed no statement |
| Refuse keys that were generated for this chain, as [for CometBFT keys](../bugs/launch-on-lost-logs.md) | No replica could launch a chain from a backup, as every container does |
| Close the first rounds after a statement | Nothing bounds the rounds of the failed launch |

These options are reasoned, and were not built.

**Test:** the expected failure `test/known/launch_after_lost_votes.py`.
