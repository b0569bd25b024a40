# A repeated `signer replace` revoked the running successor

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** The command asked to be repeated. Once its home had moved, the repetition wrote another, and the cluster lost its spare
replica.

**Cause:** The marker of the unfinished delivery was in the home that moved.

**Fix:** The admin home keeps the serial and the output path. A repetition with that path only delivers, says that nothing was revoked, and
exits with 1.

**Tests:** `TestRepeatedReplacementKeepsSuccessorThatHasMoved`.

**Cost and alternatives:** The first fix exited with 0. That was a false success when the successor had been stolen since, and no state
tells the two apart. Replacing that successor needs another `--output`, or two runs.
