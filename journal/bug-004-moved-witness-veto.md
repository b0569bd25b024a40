# A moved witness never vetoed

**Found by:** a model that wrote none of the code, testing moves during a halt.

**Symptom:** After a `confirm-moved` that turned out false, the old witness and an unmoved key holder proved a halt, and both majorities
signed.

**Cause:** A node showed a replica only requests with its own identity, not with that of the machine that it replaces. Key holders saw them
anyway, as attesters.

**Fix:** Node and replica match both identities.

**Tests:** `TestMovedWitnessVetoesItsOldMachine`.

`TestMovedWitnessVetoesItsFormerMachine` runs the real binary.
It failed in about one run of three: the former witness can displace the moved one first, and then rightly wins with the higher nonce.
The test now repeats the statement in that case.
