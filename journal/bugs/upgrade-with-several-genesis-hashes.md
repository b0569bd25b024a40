# The upgrade relaunched a live key

**Found by:** a model that wrote none of the code, testing the upgrade from 229d78f.

**Symptom:** With a key of an earlier genesis still in the cluster, the current key lost its lock and became restored.

**Cause:** A log of version 1 has no trust root, and the first used key chose the chain's genesis.

**Fix:** If the keys disagree, the replica binds no genesis until a pin names one of theirs.

**Tests:** `TestKeyOfEarlierGenesisDoesNotRelaunchCurrentKey`.
