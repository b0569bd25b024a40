# The CometBFT tests under pauses

A model ran them on starved cores, and paused all their processes for 2 to 4 s at random. One failure was
[a bug of the signer](../bugs/query-answer-justifies-prevote.md). The others came from the tests:

| Cause | Seen | Change |
|---|---|---|
| A vote was requested once, just after its replica's restart | `TestFirstKeyHolderRepeatsWinnerOfSplit` | The request is repeated after a transport error, and never after a refusal |
| A probe's closed port was still bound, probably by another test's child process before its `exec` | `ClosedPeerPortKeepsLockedSlotOpen` | The probe waits for the port |
| A key that the chain does not wait for had to be in eight commits in a row | `stock_partitioned_upgrade.py` | The script waits for a signature, and then for blocks |
| The order of two rival requests depended on the takeover delay | By reading | The test waits for the first one's log write |
| Commands were ended after 120 s, although a recovery was given 240 s | By reading `stock_old_cluster.py` | Only the script's timeout applies |
| CometBFT exits unless its signer connects within 3 s | `TestStockNodes` | The tests start it again, those in Go only once |
| An export timed out, and asked to be repeated | `stock_three_holders.py` | The script repeats it |
| A race that did not occur was a setup error | By reading `stock_three_holders.py` | The run is skipped |

Two failures remain, each seen once. A pause of over 3.5 s ends the link between two replicas whose proxies `routeThroughOwnProxy` has closed.
And `VoteForLostBlock` timed out on v0.37.18. Its cause is unknown: a replica does not repeat a failed send to a peer port, which would explain it.
