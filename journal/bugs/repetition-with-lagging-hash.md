# A repeated block passed if the application's hash lags

**Found by:** a model that wrote none of the code, testing external applications on real processes.

**Symptom:** An application without nonces returned the hash of its last committed state. After a crash of the node inside a block, one deposit of 100 left a balance of 300.

**Cause:** All three comparisons of an execution used only the hash and the result codes, although the results' data showed the repetition.

**Fix:** The fingerprint is the hash of the whole resulting state. Catch-up compares the results and validators with the next header before `Commit`. A replay compares codes and data, but not gas, which caches can change without an effect on the state.
Hashing the response itself was rejected: the order of validator updates may differ between executions, and no restart would then reproduce a fingerprint.

**What remains:** A repetition whose effect no part of the response shows. It is the known issue of an application that seems to accept every transaction again without effect.

**Tests:** The case `hash lags` of `TestCommitOnlyFirstExecutionOfUnfinishedBlock`, `TestCommitNoReplayOnUncommittedState` and `TestCommitNoExecutionThatContradictsNextHeader`.
