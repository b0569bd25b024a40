# A wrong pin with `--stop-signing` cannot be undone

**Found by:** an earlier check of the promises, which called it unavoidable. A model that wrote none of the signer reproduced it.

**Symptom:** After the pin is corrected, the key counts as restored, and a chain that needs it stays halted.

**Cause:** The flag declares a relaunch, so the replicas discard the former chain's locks and claims.

**Still open.** No fix was attempted. Keeping that state under the former genesis hash would allow an undo, and changes the log's format.

**Test:** `test/known/wrong_pin.py`, an expected failure.
