# Repeating an import of 0.4.0 completed lost logs

**Found by:** a model that wrote none of the code, testing the fix for [final state files](final-state-file-after-lost-logs.md) on an upgraded cluster.

**Symptom:** After the loss of the logs, the state file of the first import was accepted as final. `key export` then wrote height 14 for a key that had signed 111.

**Cause:** The fix took the claim floor as the record of earlier imports, and 0.4.0 raised no floor at an import.

**Fix:** The file must also reach the chain's trust root, and that must have a block hash. Only 0.5.0 stores one, so such a root follows the imports of 0.4.0.

**Cost:** A final file is refused if the chain has advanced past the root without the key. A new cluster takes that file.

**Open:** If the upgrade follows the import before the key's nodes have passed the file's height, the root stays below the file for up to ten minutes.

**An attempt that was undone:** A file counted as final only if the key already had a claim floor, which an import by 0.4.0 lacks. `TestMockChain/FinalStateFileCompletesLostLogs` passed. But, by the code, a key from
`--no-history` has no floor either, so it would lose the remedy that exists mainly for it. A floor at that import would separate the two. It was not tried, since a floor also restricts claims and a launch.

**Test:** `signer/admin` `TestStateFileBelowTrustRootCompletesNoLogs`.
