# An RPC test changed a state that a pool was reading

**Found by:** the race detector, in `TestConsensusParamsAreThoseOfTheHeight`.

**Cause:** The test takes a committed entry from a second node, and doubled `MaxBlockBytes` in its state. That node's pool still ran, and read the same `chain.State`. The product never changes a published state.

**Fix:** The test changes a copy (7b8921d0). It checks the same values.

**Test:** That test, with `-race`.
