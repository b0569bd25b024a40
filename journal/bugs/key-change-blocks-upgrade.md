# A refused key change blocked later commands in a rolling upgrade

**Found by:** a model that wrote none of the code, testing the rolling upgrade.

**Symptom:** After a failed `key generate`, `credential issue` had no majority.

**Cause:** The change was stored in the admin home first, so every later exchange found that the old replicas lacked it.

**Fix:** A change of keys is refused before it is stored, if a replica has answered with protocol version 2.

**Tests:** `TestRefusedKeyChangeBlocksNoLaterCommand` (real binaries).

**Cost and alternatives:** An old replica that was down during a key change still fails commands until its upgrade, since it does lack the
change.
