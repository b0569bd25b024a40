# Repeating an import of 0.4.0 completed lost logs

**Found by:** a model that wrote none of the code, testing the fix for [final state files](final-state-file-after-lost-logs.md) on an upgraded cluster.

**Symptom:** After the loss of the logs, the state file of the first import was accepted as final. `key export` then wrote height 14 for a key that had signed 111.

**Cause:** The fix took the claim floor as the record of earlier imports, and 0.4.0 raised no floor at an import.

**Fix:** The file must also reach the chain's trust root, and that must have a block hash. Only 0.5.0 stores one, so such a root follows the imports of 0.4.0.

**Cost:** A final file is refused if the chain has advanced past the root without the key. A new cluster takes that file.

**Second fix:** If the upgrade followed the import before the key's nodes had passed the file's height, the root stayed below the file for up to ten minutes.
A replica that starts now raises the floor to its log's mark, for an activated key that has logged no lease or has no floor. That costs one registry write at such a start.
Logs that were lost before any replica ran 0.5.0, beside a node below the file, leave no evidence: the file is then [an outdated one](../limits/stock-lost-vote.md).

**An attempt that was undone:** A file counted as final only if the key already had a claim floor, which an import by 0.4.0 lacks. `TestMockChain/FinalStateFileCompletesLostLogs` passed. But, by the code, a key from
`--no-history` has no floor either, so it would lose the remedy that exists mainly for it. A floor at that import would separate the two. It was not tried, since a floor also restricts claims and a launch.

**Tests:** `signer/admin` `TestStateFileBelowTrustRootCompletesNoLogs` and `TestRepeatedImportOfEarlierReleaseCompletesNoLogs`.
