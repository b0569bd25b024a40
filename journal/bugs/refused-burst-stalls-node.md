# A refused burst stalled a node's later transactions

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** On an idle chain of 12 validators, a follower accepted 1 MB that their `CheckTx` refused. Valid writes that it accepted
afterwards waited 600 blocks.

**Cause:** Each resend spent its budget on the same oldest transactions. Most proposers never saw the end of the burst, and deferred the
writes until they had checked it.

**Fix:** After every 5 blocks that had room but took nothing of the node, one resend gets five times the budget, and at least a validator's
share of two blocks. It never exceeds two blocks or 4 MiB.

**Test:** `TestResendExtendsBeyondOmittedTransactions`.

**Cost:** While proposers refuse a backlog, its node resends 1.8 times as much on an idle chain, and up to that share more every 5 blocks
on a busy one. Later transactions wait for an extended resend.

**Open:** A larger burst, or a full chain, still stalls them (`test/known/write_after_refused_burst.py`). The origin does not learn of a
refusal, and unlimited resends from all nodes would swamp the proposers of a chain that the application's own limit fills.
