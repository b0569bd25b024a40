# Gossip and subscription tests failed on a saturated host

**Found by.** CI: in `TestSpreadBlockToChildThatFullParentsRefuse`, node 17 never got the block. Eight race builds on five cores, with pauses of up to 6 s,
failed that way in 10 of 16 runs.

**Cause.** The test, not the product. A chunk that has been queued for 3 s is dropped by design, and repair fetches it. The test turns repair off to show
that the regular route suffices. In each of the ten failures, 12 to 14 nodes had dropped chunks. Other tests without repair have the same weakness.

**Fix.** Every network of `internal/gossip` runs on the fake clock of `testing/synctest`, over in-memory connections, so a pause of the host takes no time.
Node counts and timeouts are unchanged. Real sockets remain in the tests of `internal/p2p` and of processes.
`TestRepairBlockWhoseForwardedChunksWereLost` shows that repair recovers from such a loss.

The first version crashed inside the race detector in three runs with `GOMAXPROCS=16` on two cores. `runtime.(*timer).unlockAndRun` uses one race context for all
timers of a bubble, also on several threads at once. These tests therefore run one at a time, with `GOMAXPROCS` at 1.

Repeated runs found two more faults in tests:

| Test | Cause | Fix |
|---|---|---|
| `TestSendLastPrecommitToProposerOfLaterRound`, 1 of 34 runs | Its set-up waited for two parents per node. A parent accepts 24 of its 27 peers, and all may refuse the last to connect, which correctly uses the roots | The set-up counts full parents too |
| `TestSlowSubscriberGetsGaplessPrefixThenError` | Its commits outlasted the write timeout of 10 s, which closed the socket before the lag limit could | Its connections ignore write deadlines. A blocked ping still ends them after 37 s |

**Cost.** None in the product, where gossip now reads the boot clock through a field.
