# `--credentials` silently omitted nodes that share a name

**Found by:** a model that wrote none of the code, reading the relaunch runbook.

**Symptom:** The runbook named every key's node `next`. A later migration or recovery with `--credentials` then wrote a file only for the last
key, and did not say so.

**Cause:** Within one chain, a name's earlier credential always counted as replaced by its later one.

**Fix:** The rule for different chains applies to all keys: the earlier credential counts while a node is connected with it, and the command names
it otherwise. The runbook names each node after its key.

**Test:** `TestNodeIsListedDespiteSameNameForAnotherKey`.

**Cost:** After a rotation, the command prints a notice for each unrevoked credential of the former key. It refuses two connected nodes with one name.
