# `consensus_params` ignored its height

**Found by.** A model that wrote none of the code, testing an external application that changes parameters.

**Symptom.** An old height showed the latest parameters.

**Cause.** The method read the latest state.

**Fix.** It loads the state before the height.

**Test.** `TestConsensusParamsAreThoseOfTheHeight`.
