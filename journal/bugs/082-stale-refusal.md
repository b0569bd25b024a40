# A lagging node refused a committed transfer

**Found by.** A model that wrote none of the code, testing short network cuts.

**Symptom.** A follower that was cut off for 2 s refused a committed sweep: "its nonce is still unused".

**Cause.** CheckTx ran on a stale state, and a node notices a cut only after 4 s.

**Fix.** Before `broadcast_tx_commit` returns a refusal that depends on the state, it waits for a block whose time follows the request, or
for a confirmed halt, and searches again. `Client.Broadcast` confirms its refusals that way.

**Test.** `TestLaggingNodeDoesNotRefuseCommittedTransfer`.

**Cost.** Such a refusal takes one or two blocks. `broadcast_tx_sync` still gives CheckTx's code at once.
