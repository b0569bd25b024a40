# Large vote extensions cost a node with many keys half of its blocks

**Found by:** two models that wrote none of the code, testing the core and external applications.

**Symptom:** With 60 keys on a node and extensions of 64 KiB, the worst key was in 34 to 63% of the commits, without any fault.

**Cause:** Each key's message repeated the node's one extension, 3.9 MB in all. The flood stops at a peer's window of 512 KiB, and repair was too late for the proposer.

**Fix:** An entry has the data once, with up to 64 signers. A third model found that my first version helped only repair: a node publishes its keys one by one, and the test had published them as one group. Extensions that wait for the same flush are now merged.

**What remains:** Different extensions that together exceed the window still wait for repair.

**Test:** `TestFloodDeliversLargestExtensionOfManyKeysWithoutRepair`.
