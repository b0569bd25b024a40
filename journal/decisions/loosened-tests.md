# Tests that had been loosened

A model that wrote none of them traced each to its cause. The runs below were on three cores of a loaded host.

| Test | Cause | Now |
|---|---|---|
| A misbehaving node owed no timely report of a halt | By reading: its peers ban it for 5 s, and the block that it then fetched restarted its 4 s timeout. Honest lagging nodes had the same [bug](../bugs/105-false-live.md) | The exemption is gone. 6 of 6 runs pass, but so did 2 of 2 before that fix |
| The upgrade test retried a balance query | By reading: on a starved host a block took over 4 s, which the node [took for a halt](../bugs/107-slow-chain.md). It still rightly refuses if it hears no validators for that long | The retry is gone. 4 of 4 runs pass |
| The grid test kept neighbors connected | All connections to a former replacement relay timed out in one tick, 10 s after the start, which is when the test spreads its block under the race detector | They time out one column per tick (`TestSurplusConnectionsTimeOutOneColumnPerTick`), up to 7.5 s later. The original test passes 15 of 15, too few runs to rule out its former rate of 1 in 68 |
| The test of refused children fills the parents directly | Its set-up needed a measured round trip below 60 ms on every link | Kept. It still requires the block without repair, and also that the refusal ends |
| The resend budget had a tolerance of 25% | The formula had changed, and the new figure was not worked out | Exact to one byte again |
| `migration-600.json` had 50 s instead of 30 | The migration took 33 s on a saturated host | 30 s again. Not rerun, and expected to fail |
| A double vote through a reference RPC showed in only 2 of 5 real runs | Not traced | With the fix removed, `TestReferenceGrantsNothingBesideAnotherCopy` fails 20 of 20 |
| Five generated scenarios expect a refusal with 69 to 75% online | [Unavoidable](../limits/resumption-threshold.md) | Kept |
