# A restart of the origin reordered its backlog

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** An older write of one client executed after a newer one.

**Cause:** A new holder gets the newest transaction first, and the others a moment later or never. It took them over in that
order. A restarted origin could also check a new submission, or a peer's copy, before its own saved transactions.

**Fix:** A backup keeps its predecessor, also in the file, and is taken over only after that one is local, refused or committed.
A submission first completes the takeover of the node's own transactions.

A restart of all nodes still reordered them. A lost connection in `CheckTx` counted as a refusal, and a node chained the transactions of
all origins together, so one that committed elsewhere released its successor early. Each origin now has its own chain, also in the file.

**Test:** `TestPredecessorsNeverCrossOrigins`, `TestFailedCheckKeepsThePredecessorsInTheFile`,
`TestTakeoverKeepsTheOrderOfTheOrigin`, `TestTakeoverWaitsForALostPredecessorUntilTheTimeout`,
`TestSavedTransactionsPrecedeNewSubmissions`.

**Open:** After a crash the origin no longer knows what its holder has, so a new transaction can pass those
(`test/known/order_after_crash.py`). Knowing it would take a disk write for each submission, or a question to every former peer.

**Cost:** If the predecessor is lost, its successors wait for up to 60 blocks. A holder cannot tell that from a predecessor that waits
longer at another node, and then passes it.
