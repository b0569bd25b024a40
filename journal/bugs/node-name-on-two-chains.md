# `--credentials` omitted a node whose name another chain uses

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** A migration or recovery wrote no credential for that node, and did not say so.

**Cause:** Only the latest credential of each name counted.

**Fix:** The latest of each name and chain counts while it is connected. Otherwise the command names the omitted node.

**Tests:** `TestNodeIsListedDespiteSameNameForAnotherKey`.

**Cost and alternatives:** Counting it always was rejected: after a relaunch, a node would get a credential for the dead chain.
