# A postponed takeover existed only in memory

**Found by.** A model that wrote none of the code, testing the fix for lost backups.

**Symptom.** In an outage, two crashes 20 s apart lost accepted transfers.

**Cause.** That fix made a holder wait until it is current, and only transactions in its pool were replicated or saved.

**Fix.** Orphans that do not enter the pool are written to the file at once.

**Test.** `TestPostponedTakeoverSurvivesACrash`.
