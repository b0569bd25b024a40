# A halted migration stranded the key of a cluster that had just grown

**Found by:** a model that wrote none of the code, testing migrations.

**Symptom:** The first replica retired, the two added ones refused, and the key signed nowhere.

**Cause:** The plan counted a majority of three, although the claim in force listed one machine, and only listed machines retire.

**Fix:** The plan takes the source's size from that claim, as the handover's proof does, and begins only if listed replicas can finish. The same
mistake let the two added replicas count as storing a pending claim after the first had signed the key away.

**Tests:** `TestClusterThatHasJustGrownHandsOver`, `TestClaimIsStoredOnlyOnMajorityThatIsNotLeaving`.
