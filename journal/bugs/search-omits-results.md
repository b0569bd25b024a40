# Searches presented partial results as complete

**Found by:** a model that wrote none of the code (CLIENTS-2, CLIENTS-3, CLIENTS-10, CLIENTS-11).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that had fetched its blocks found 0 of 10 packets | It stored one peer's `index` flags, which come from that peer's configuration | Every attribute of a repaired or adopted block is indexed. The index has a new version, so earlier omissions end too | `TestIndexFlaggedAttributesOfOwnEventsAndAllOfFetchedOnes` |
| A search by hash gave only the first block of a repeated transaction | It filtered the one result of `tx` | It visits every occurrence | `TestSearchByHashListsEveryBlockOfRepeatedTransaction` |
| 46 ascending pages omitted 450 retained transactions | Each pruned block shifted the offsets | A later page is refused if the query matches in a block that was pruned in the last 2 minutes | `TestRefuseLaterPageOnlyIfPruningHasShiftedIt` |
| One `tx` call for a repeated transaction held the only worker for 3 s | It read every block with the hash | Lookups stop at the first success, and take turns like searches | `TestLookupReadsNoBlockAfterItsResult` |

**Rejected for paging:** Refusing every later page without a lower height would break CosmJS's `txSearchAll` on all pruning nodes. Pruning the index in steps only makes the
omission rarer. Remembering each query's first match fails with two clients. A window in blocks fails when an application releases thousands at once.

**Cost:** The index is rebuilt once, and keeps 2 to 4 minutes of pruned blocks. A client that pauses longer between pages sees the shift only in `first_height`.
