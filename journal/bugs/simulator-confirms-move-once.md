# The simulated operator confirmed a move only once

**Found by:** the simulator, in seed 619400, one of 30,000.

**Symptom:** Height 8 never committed. The replicas of one key asked for `signer confirm-moved`. Nothing was signed twice.

**Cause:** The checker was wrong. The originals signed a claim in a halt. The operator then stopped them, started the clones that the claim in force listed, and confirmed that move.
The chain resumed, a proposer replayed the originals' claim, and it took effect two heights later. A statement ends with the key's next claim, since that claim may list machines that have run since.
So the status rightly asked again, but the simulated operator answered only once for each cluster.

**Fix:** The operator answers again only if the key that asks has a claim that is later than the statement, and that lists a stopped machine in place of a running majority. It reads that claim from the ledger,
so any other repeated request is still a stall.

**Test:** `simulator` `TestClaimOfFormerMachineNeedsSecondConfirmation`.
