# The last copy of a transaction existed only in memory

**Found by.** A model that wrote none of the code, testing the fix for lost backups.

**Symptom.** In an outage, two crashes 20 s apart lost accepted transfers. Random faults also lost some in 3 of 20 runs, with crashes as
little as 0.6 s apart.

**Cause.** That fix made a holder wait until it is current, and only transactions in its pool were replicated or saved. The repair of
backups also pauses for up to 3 s.

**Fix.** When its origin or its holder disconnects, a transaction is written to the file at once.

**Test.** `TestPostponedTakeoverSurvivesACrash`, `TestLastCopyIsSavedWithoutWaitingForARepair`, and
`TestPostponedTakeoverSurvivesTheHoldersCrash` through the binary.

**Cost.** One durable write for each such disconnection.

**Rejected.** Saving only the orphans that do not enter the pool. Two of those three runs still lost transfers.
