# A moved witness never vetoed

**Found by:** a model that wrote none of the code, testing moves during a halt.

**Symptom:** After a `confirm-moved` that turned out false, the old witness and an unmoved key holder proved a halt, and both majorities
signed.

**Cause:** A node showed a replica only requests with its own identity, not with that of the machine that it replaces. Key holders saw them
anyway, as attesters.

**Fix:** Node and replica match both identities.

**Tests:** `TestMovedWitnessVetoesItsOldMachine`.

`TestMovedWitnessVetoesItsFormerMachine` runs the real binary.
Its first version failed once in CI, because the former witness could reach the moved key holder and displace the moved witness before any
veto. Both were then fenced, and the higher random nonce won, which is safe. With that order forced, the former witness won 5 of 10 runs.
The test now blocks that connection, and still fails without the fix. `TestOneWitnessIsVetoedAfterDisplacement` covers the other order.
