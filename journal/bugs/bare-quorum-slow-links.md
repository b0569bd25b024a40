# A bare quorum on slow links could need over 30 s

**Found by.** Runs of `bare-quorum-slow-links.json` on a busy host. Debug logs of a run that resumed in 34 s showed two causes.

| Cause | Lost | Fix | Test |
|---|---|---|---|
| Validators that had voted before the halt, and were down since, counted as able to complete a polka. A burned round therefore ended by timeouts instead of skips | 3.5 s | Besides the reachable validators, only voters of this round and precommits or skips of the previous one count | `TestSkipHopelessRoundDespiteVotesFromBeforeHalt` |
| The slowest proposer needs 2.2 s to enter its round, sign and send, against a timeout of 2 s. One nil prevote fails a round of a bare quorum | 8 s | While under 3/4 is reachable, the propose timeout grows by the time from the node's last vote to the end of the previous round, up to 2 s | `TestProposeTimeoutOfBareQuorumFollowsClosingDelay` |

| Load | Longest gap before | After |
|---|---|---|
| Light | 18 to 26 s in six earlier runs | 18.2 to 19.9 s in eight, four networks at a time on five cores |
| Three networks on two cores | 25.1, 26.5 and 36.5 s | 18.5, 24.8 and 25.4 s |

**What remains.** Restarts and the halt proof take 10 to 12 s, each burned round or absent proposer 3 to 4 s, and the round that commits 6 s. The height of the
halt decides how many proposers are absent. With three networks on two cores, the last window also gets fewer than its three commits: in two of three
runs before, and in all three after.

**Cost.** A bare quorum on a slow network waits up to 2 s longer for a silent proposer, and 4 s for a withheld block. Large blocks that used to time out
now commit, in about 10 s on these links.
