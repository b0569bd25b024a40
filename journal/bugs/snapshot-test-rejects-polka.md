# A snapshot test stalled its own chain

**Found by:** a full CI run on a loaded machine.

**Symptom:** `TestValidatorThatAwaitedASnapshotRepeatsNoTransaction` timed out in 10 of 96 runs, twelve at a time on three cores.
Each time the node had restored its snapshot, and then refused a single block.

**Cause:** The test. Its application rejects blocks until its first `PrepareProposal`, while the signer of another of the four
validators is paused. If that signer had prevoted first, the block had a polka. Every proposer then repeated it without
`PrepareProposal`, so half of the power was faulty for good. ABCI requires a deterministic `ProcessProposal`.

**Fix:** The application accepts the blocks that the paused validator had seen. The timeouts, faults and assertions are the same,
and the test still fails without the replay check after `CheckTx`.

**Cost:** None.
