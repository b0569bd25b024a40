# A node never attached again after its key was removed and added back

**Found by:** a model that wrote none of the code, running random administration.

**Symptom:** The replica answered "no hello" for good, during a halt.

**Cause:** Removing a key detached its nodes, but a node sends a hello only while it has no status.

**Fix:** The replica's error carries `NeedsHello`, and the node then treats the connection as new.

**Tests:** `TestNodeSubscribesAgainAfterKeyReturns`.

The reproduction now gives `key remove` a backup, which that command has come to need. Its check is unchanged.
