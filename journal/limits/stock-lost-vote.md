# A CometBFT key can sign a slot that nobody shows

**Found by:** the test of random administration. A model that wrote none of the signer checked the argument.

**Symptom:** On a halted CometBFT chain, a vote is lost from a majority of the logs and from every node with an RPC. A truthful
`signer resume` signs that slot again. Other software that holds the key can likewise vote beside the cluster.

**Why no fix is possible:** Empty logs and nodes are the same whether the vote was signed before the loss or not, and a CometBFT chain
records nothing of an uncommitted height. Skipping rounds does not help: if the chain needs the key, no round ends without its vote. So
either that halt is permanent, or the slot may be signed again. Other software that is silent equals software that is gone, and obeys no
lease. A tag must fit the digits of a timestamp that do not move block time, so two copies can draw the same one. A longer tag would only
lower that chance.

**Test:** `test/known/stock_vote_lost.py` gets a prevote for a block and one for nil. With the signer's log kept, it gets one signature.

**Later:** [Resumes and exports need a complete record](../decisions/stock-resume-needs-complete-logs.md), which ended this expected failure.
