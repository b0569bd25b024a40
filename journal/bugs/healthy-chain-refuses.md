# A healthy chain refused transactions

**Found by:** models that wrote none of the code (POOL-1, POOL-2, POOL-12, consensus-7, consensus-9).

| Symptom | Cause | Fix |
|---|---|---|
| A distant follower that lagged or connected, or any peer's restart, made a one-site chain refuse or wait | Any peer with a long round trip was another site, but only a proven and current one could hold a copy | `isRemoteReplica` decides both: stake, a proven round trip, an answer, and not behind |
| With 25 ms blocks, an idle chain refused 9 of 15 transfers | A lane ended when its last batch was 20 blocks old, and an idle owner seals every 2 s | The owner's height is judged when its batch arrives |
| After a new validator took over, nodes refused for up to 64 blocks | A credential without stake was cached as long as any other | It is resolved again after each block |
| When the only lane's owner stopped, its standby opened one after 5 s | A lane ended only by silence | It also ends when the connection to its owner does, until the next batch |

A node now also remembers another site in `data/other-site`, so a site whose nodes all restart in isolation still refuses (K24).

A silent site used to count until its connections closed, and three more blocks. Now three blocks suffice, as the design said. `TestAcceptanceWaitsForAnotherSite` and one case of `TestWaitForLaneIsBounded` in `lane`
had let the chain commit without half of the power, so they now halt it, and assert the same.

**Tests:** `TestOnlyACurrentPeerWithPowerIsAnotherSite`, `TestIsolatedSiteConfirmsNoBackupAfterARestartOfAllItsNodes`, `TestIdleLanesStayOpenWithShortBlockIntervals`, `TestNewValidatorOpensALaneAtOnce`, `TestStandbyReplacesTheOnlyLaneAtOnce`.
