# At a halt height, node status lists running validators as missing

**Found by.** A model that wrote none of the code, checking the fixes for operators.

**How it showed.** With every node stopped at `halt_height`, `node status` said `reachable power: 0`.

**Cause.** Stopped nodes state that they cannot vote, so gossip does not count them. The status added only those without a ready signer.

**Fix.** At its halt height, a node counts every validator whose node answers.

**Test.** `TestChainStopsAtHaltHeightAndResumesWithoutIt`.

**Cost.** None.
