# A replica exceeded its 200 MiB

**Found by:** a model that wrote none of the code, measuring memory.

**Symptom:** A key holder peaked at 290 MiB at its start, and at 400 MiB after one node frame.

**Cause:** scrypt took 256 MiB. A frame's elements were counted only after they had been decoded.

**Fix:** New key stores and backups use a work factor of 17, which takes 128 MiB. Frames, proofs and control messages are counted before
they are decoded.

**Tests:** `TestPassphraseNeedsLessMemoryThanReplicaHas`, `TestEmptyElementsAreRefusedBeforeDecoding`.

**Cost and alternatives:** Guessing a passphrase costs half as much. An existing store keeps its factor until `signer change-passphrase`.
Its file dictates 256 MiB, so at least one unlock must exceed the bound (`test/known/released_store_memory.py`). Rewriting it at a start
was rejected: that would weaken a passphrase without its owner's consent.
