# Recovery storms

## Problem

With more work than processors, a network did not slow down. It stopped: `migration-600.json` stayed at height 0 for three minutes on 32 busy cores.
At 6691c00 the same happened to 200 keys on 4 cores, 300 keys on 8, and 350 independent validators on 4.

All figures are single runs with debug logs. Unless stated, they are from virtual machines with 8 cores, and from copies of the scenarios with fewer
validators. The changes were measured in the order in which they were made, so each effect includes the rows above it.

## Profile and roofline

We suspected the dialer. It did repeat handshakes (14,392 timed out in one run), but TLS was only 7% of the CPU. Polls for statements took 31%, describing
the halt proof's progress 16 to 21%, and routed messages 11%. Each of these runs on a timer, so its cost per second stays while the useful work stretches.

An estimate of the necessary work for 600 keys: 1,200 nodes make 64 handshakes each at about 1 ms for both ends, and each verifies some 5,000 signatures
for the halt proof and the first rounds. That is about 250 CPU-s, or 8 s on 32 cores. The start is still more than ten times slower.

## One measure of overload

`overload.Monitor` turns a measured queueing delay into one delay, from 0 to 8 s, which every retry and poll adds to its interval. Timeouts add four times as much.

| Signal or rule | Result |
|---|---|
| The lateness of a local timer | Useless: 2 to 19 ms on a saturated host, since the kernel prefers a process that has slept. Only relays and replicas wait |
| The median excess delay of pongs and handshakes, and that of the signer's heartbeats | Kept. One slow or hostile peer cannot raise it |
| A delay proportional to that | Settled at 2 s with the host still saturated. 200 keys reached height 1 after about 110 s |
| The delay also grows by 1 s each second once an overload has lasted 8 s | Kept. All 200 keys signed after 68 s |

A saturated link of the node itself also raises the delay. It falls to a tenth within 14 s of the link becoming idle.

## The loops

| Loop | Change | Effect | Test |
|---|---|---|---|
| A slow relay counted as dead, so its clients dialed more relays | A relay that accepts TCP is waited for; replacements are paced | Handshake timeouts at 300 keys: 16 in the last run | `TestDialNoReplacementForRelayThatIsSlowAfterItsStart` |
| Every dead relay was redialed on its own timer | One redial budget; a success retries all | Not measured alone | `TestLimitRedialRateAndFindRelaysThatReturnTogether` |
| A new node had few peers, took the network for small, and flooded its polls | The validator count decides | Not measured alone | |
| Every node polled at its own phase, so relays could share few polls | Polls are aligned to the wall clock | 250 validators: 0.38 to 0.24 CPU-s per node and block; 0.31 in a later run | `TestAlignPollsOfDifferentNodes` |
| Many nodes of one signer collected a halt proof at once | Two collect during an overload | 4 to 13 challenges in 8 s, to about one | `TestSendFewerRecoveryMessagesInOverloadAndStillRecover` |
| Interleaved challenges were replicated with their content for each key | Once per peer | It was 21% of a replica's CPU | `TestContentOfInterleavedChallengesReachesPeerOnce` |
| A starved replica lost its connections to the silence timeout, and heartbeats took half of its CPU | The timeout and the heartbeat interval follow the delay | Not measured alone | `TestWaitForSilentReplicaWhileOverloadLasts` |
| The first claim left out a slow replica, so every key needed a second claim | It waits 20 s for a machine | Not measured alone | `TestFirstClaimOutlastsShortSilenceOfPeers` |
| Rounds timed out, and each failed round cost as much as a commit | Consensus timeouts follow the delay | Not measured alone | `TestWaitLongerForProposalInOverload` |
| After a halt each proposer was 1 to 2 s behind, and the wait for a proposal grew only after nine silent rounds | It grows after two | Not measured alone | `TestWaitLongerForProposalAfterTwoSilentRounds` |

## Result

| Run | 6691c00 | After |
|---|---|---|
| 200 keys, 8 cores | | Starts in 68 and 72 s. The migration takes 6.9 s with no block missed, and 12.0 s with three keys missing one or two |
| 300 keys, 8 cores | Height 0 after 170 s | Starts in 156 s; at height 2 or 3 after 170 s in two more runs |
| 600 keys, 32 shared cores | Height 0 after 180 s (9915773) | At d0db999, started after 186 s, then 3.5 s a block. Another run was at height 2 when its time ended |
| 250 validators, 8 cores | | Starts in 41 to 47 s, resumes in 22 s |
| 350 validators, 8 cores | | Starts in 76 to 102 s, resumes in 36 to 44 s, of which spawning the processes takes 17 to 25 |

The networks now progress, but 600 keys do not reliably start within the scenario's three minutes. One run on an idle host at b7d81e7 started
after 154 s and moved the keys in 33 s, at half a block a second.

A copy of `seventy-return-internet.json` with two restores ran twice on 32 shared cores. In the first run the first commits came after 30.6 and 24.4 s: a
quorum had its halt proofs after 12 s, and then five rounds failed while each proposer ran 1 to 2 s behind the others. At 15a61d4 they came after 7.9 and
11.3 s, and every window passed. In between came the last row of the table, limits on forwarding transactions during a stall, and the changes for
[slow links](catch-up.md#slow-links). The host was also less loaded, so the gain cannot be attributed.

## What is left

The commit gate feeds itself. A block that takes longer than 2.5 s needs a poll, and on a saturated host the polls keep blocks that slow. It also defers
the first two commits after a return of 350 of 1,000 validators by about a second each. Accepting the node's own precommit in the decided block as the nonce
would save most polls. It changes when a halted chain may commit, and was not tried.
