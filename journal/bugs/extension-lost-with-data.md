# An unsigned vote extension was lost with its disk

**Found by:** a model that wrote none of the code, testing external applications on real processes. It is open.

**Symptom:** A needed validator's signer crashed between its precommit and its extension, so the block committed and the chain halted. The node's `data/` was then deleted. All power returned, and every proposal was rejected.

**Cause:** That disk had the only copy of the extension, and an application cannot extend a block that it has committed.

**Options, both only reasoned:** Holding `FinalizeBlock` until the extension is signed would stop a node for as long as its signer is down. Peers could keep the unsigned data, but a node must not sign what its application has not produced.

**What changed:** `node status` names the missing power and the remedy: an empty application executes the block again, and extends it.

**Test:** `extension_lost_with_data.py` in `test/known` shows the halt, and then requires that remedy to end it.
