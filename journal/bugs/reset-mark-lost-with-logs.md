# After a reset, replaced replicas signed the old heights again

**Found by:** a model that wrote none of the code, testing resets and replacements.

**Symptom:** Once every log from before a reset under the same chain ID was gone, the key signed its old heights for the new chain.

**Cause:** A claim admits a process with an empty log, on the assumption that no key has signed above its chain's height.

**Fix:** The registry holds every native key's mark that lies above its chain's height. Replicas copy it there at each start and import, and
`signer pin` does so before it returns. Migration and recovery carry it, and a replica applies it before the key becomes active.

**Tests:** `TestKeySignsNoOldHeightAfterReset` (real binary).

**Cost and alternatives:** This missed [stopped replicas and earlier registries](reset-pinned-without-marks.md).
