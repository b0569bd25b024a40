# A read-only observer omitted keys

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Status said ready with 0 of 0 keys while a later key missed every block.

**Cause:** A registry that could not be stored was dropped. `key list` and `journal --key` never asked for one.

**Fix:** Reading commands keep the replicas' registry in memory. Keys that only a replica's status shows are reported as unknown.

**Tests:** `TestObserverWithUnwritableHomeSeesLaterKeys`.

**Cost and alternatives:** An observer's `key list` needs a running replica.
