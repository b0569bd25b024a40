# A rejection outlasted the application's reason for it

**Found by:** a model that wrote none of the code, testing halts on real processes. Release 0.4.0 has it too.

**Symptom:** Applications rejected each other's proposals for 35 s, as during an outage of a price feed, and then accepted all. The chain stayed halted.

**Cause:** After two refused rounds a proposer uses the earliest valid time, so on an idle chain all its later blocks are equal. Each node answered those from its first verdict.

**Fix:** Consensus asks the node again for a repeated block that it has refused or discarded, and a rejected one then goes to `ProcessProposal` again, as in CometBFT.
A first attempt did that when the block arrived again, and changed nothing: the network delivers each block once.

**Tests:** `TestRepeatedBlockIsJudgedAgain`, and `rejection_ends.py` in `test/known`.
