# B94: long statement paths get honest sentries banned

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** A peer without stake answered challenges with a path of the allowed 64 hashes. Validators then banned their sentries again and again.

**Cause.** A relay lengthens the path when it passes a statement on, and the same limit applied at every hop.

**Fix.** The limit follows the scope of the challenge: none for direct and flooded ones, 24 hashes for a collector and 48 for a delegate, so whatever
a node accepts also fits at its asker. A longer path is ignored without a ban, since an older honest relay may pass one on. A delegate may also return
twice the statements, as it answers from two polls. Dropping long paths when sending was rejected: a peer could wrap an honest statement in a long path,
and so suppress its usable copy.

**Tests.** `TestAcceptOnlyStatementPathsThatAskersAccept`.

**Cost.** None.
