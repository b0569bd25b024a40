# A stolen replica can forge journal entries

**Found by:** a model that listed the known limits. Another showed it on real processes.

**Symptom:** A segment that is placed in the witness's `journal-copies/a/` reaches key holder a's own journal, and stays after the witness has stopped.

**Cause:** Replicas pass on each other's segments as unsigned ranges of bytes.

**Not fixed.** These designs were worked out, and none was built:

| Design | Why not |
|---|---|
| Accept a segment only from its writer, or nothing from the witness but its own | A successor would lack the entries that only the other copies have, which the manual promises it |
| Refuse a relayed segment that is newer than its writer's current one | A forged segment can have any name, as the test's has |
| The writer signs each batch | This is the likely fix. But the segments of 0.4.0 are unsigned and must still be copied, so a thief would forge those. It needs a signed list of the unsigned segments at each upgrade, and copies in whole batches |

**Test:** [stolen_replica_forges_journal.py](../../test/known/stolen_replica_forges_journal.py), an expected failure.
