# The status said `ready` while a recovery waited for `confirm-moved`

**Found by:** a model that wrote none of the code, restarting or replacing the target's first replica during `signer recover`.

**Symptom:** The key was listed as `elsewhere`, and the status exited with 0 and suggested its removal. The chain stayed halted.

**Cause:** The first replica with the latest claim alone decided whether the key was being taken over, and it had lost the order. A running command also kept dialing a replaced replica's former address.

**Fix:** The order of any replica counts, unless another knows a later claim. A waiting `signer recover` or `key migrate` reads its homes' registries again every 5 s.

**Test:** `signer/admin` `TestRecoveryOrderOfAnyReplicaKeepsKeyInService`. The reload has no test of its own.
