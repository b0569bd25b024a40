# `signer replace` panicked in a home from before a growth

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** An index was out of range.

**Cause:** The replies were for one member, and the registry that they delivered had three.

**Fix:** An exchange starts again if it changes the member list, for every command.

**Tests:** `TestHomeFromBeforeGrowthReplacesReplica`.

**Cost and alternatives:** None.
