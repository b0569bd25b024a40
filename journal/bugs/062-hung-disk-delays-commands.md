# One hung disk delayed each command by minutes

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** A revoked node voted for two more minutes, and a migration took 361 s.

**Cause:** The replica kept the connection alive while it waited for its journal, registry or log, and the command waited for every replica.

**Fix:** A request waits at most 1 s for the journal. It fails once a registry or log write is 10 s old, and later requests fail at once.

**Tests:** `TestHungJournalDelaysNoCommand`, `TestRevocationAppliesDespiteDiskFault` and `TestEveryCommandKeepsItsRulesUnderFaults`.

**Cost and alternatives:** On a stalled disk a command can take effect before its journal entry is durable. A shorter timeout in the command
was rejected: it cannot tell a hung disk from the import of thousands of keys.
