# B105: a node that catches up in a halt reports a live chain

**Found by.** A model that wrote none of the code, recording histories under random faults.

**How it showed.** 20 s into a halt, a follower fetched three old blocks and was `live` for 4 s, with all power reachable.

**Cause.** Every applied block counted as a new commit, and its signers as reachable.

**Fix.** After a start or a halt, the node is `catching up` and takes no reachability from commits until its commit gate has opened.

**Tests.** `TestCatchUpInHaltDoesNotLookLive`.

**Cost.** Such a node refuses latest-state queries until it reports the halt, 4 s later.
