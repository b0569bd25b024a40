# One restart of a proxy commits a held second execution

**Found by.** A model that wrote none of the code.

**Symptom.** A validator that the chain needs crashes inside a block and loses `data/`, while its application keeps running behind a proxy. The node holds its second execution, in which a transfer fails.
The proxy restarts once. The node commits a third execution, and reports the paid transfer as `failed`. Before the node held such a block, it did so without the restart.

**Cause.** `waitUntilConfirmed` stores the doubtful execution as `RejectedFingerprint`. A restart that reproduces it counts as proof that the failure is real, and a proxy's restart looks like the application's.
The deletion thus replaces the first of the two restarts of [the known case](../decisions/unfinished-block.md).

**Open.** No fix was built. Without that rule, a restart of the application would not end the halt of a chain whose block has a transaction that really fails.

**Test.** The expected failure `test/known/proxy_restart_in_held_block.py`.
