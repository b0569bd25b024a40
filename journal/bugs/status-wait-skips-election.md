# `signer status --wait` did not wait for a key in its election (stock-9)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** It exited with 0 after 0.1 s, beside `NOT SIGNING`.

**Cause:** The election's fence carries the resume command for the case of a halt, and a fence with a command was not awaited.

**Fix:** That command counts as needed only if the chain is halted, or is waiting for the cluster's keys.

**Test:** `TestOnlyElectionOnLiveChainNeedsNoCommand`. The original script now waits 14 s, and gets `ready`.
