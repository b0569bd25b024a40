# The CometBFT tests under pauses

A model ran them on starved cores, and paused all their processes for 2 to 4 s at random. One failure was
[a bug of the signer](bug-query-answer-justifies-prevote.md). The others came from the tests:

| Cause | Seen | Change |
|---|---|---|
| A vote was requested once, just after its replica's restart | `TestFirstKeyHolderRepeatsWinnerOfSplit` | The request is repeated until it is signed |
| A probe's closed port was still bound, probably by another test's child process before its `exec` | `ClosedPeerPortKeepsLockedSlotOpen` | The probe waits for the port |
| A key that the chain does not wait for had to be in eight commits in a row | `stock_partitioned_upgrade.py` | The script waits for a signature, and then for blocks |
| The order of two rival requests depended on the takeover delay | By reading | The test waits for the first one's log write |
| Commands were ended after 120 s, although a recovery was given 240 s | By reading `stock_old_cluster.py` | Only the script's timeout applies |
| CometBFT exits unless its signer connects within 3 s | By reading | The scripts start it again |
| A race that did not occur was a setup error | By reading `stock_three_holders.py` | The run is skipped |
