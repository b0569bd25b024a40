# Deleting data/ lost the validators that InitChain had supplied

**Found by:** a model that wrote none of the code, testing the fixes of storage and staking.

**Symptom:** In a halt, a needed validator reported that the set had changed too much, and the chain stayed halted.
After a sync from a trusted block, its signer asked for a pin.

**Cause:** The root of trust for states and for links was the genesis file's set, a placeholder. An application that has
a state never repeats `InitChain`.

**Fix:** The node keeps the result of `InitChain` in `config/initial_state`, with a checksum, and starts an empty store
from it. A new machine can copy that file. Without it, as with a read-only `config/`, a node with a key falls back to
its signer's trust root. Any other node's status asks for a trusted block.

**Test:** `TestTrustValidatorsOfInitChainAfterLossOfData`, `TestVerifyStateFromSignersRootWithoutTheValidatorsOfInitChain`.

A first version ignored a file that was copied after the first start, and only logged a failed write. A node without a key now reports it
(`TestReportInitialStateThatCannotBeKept`).
