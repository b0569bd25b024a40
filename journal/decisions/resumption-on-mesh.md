# Resumption on the mesh

## Problem

Three targets were open. `bare-quorum-slow-links.json` resumed after up to 29 s, against a goal of 15 and a promise of 30. At 1,060 nodes the busiest core reached 99% when
350 validators returned. `seventy-return-internet.json` had run only in a shortened form, and `dark-stake.json` not at all. All figures are from virtual time.

## A bare quorum on slow links

The slowest keys have round trips of 1.2 s to their signer and to each other, and the quorum needs every one. So a step of voting takes at least 1.8 s.
The steps are from the signers' records of single runs that commit in round 4.

| Step | Before, s | After, s | Least, s |
|---|---|---|---|
| A wiped node connects and catches up, and statements open the gate for the block in flight | 5.1 | 5.1 to 6.1 | Not derived |
| The halt proof, until round 0 ends | 7.6 | 8.1 to 9.4 | 7: a quiet period of 3 s, a challenge and its answers, the bundle, and a skip |
| Each burned round, or round of an absent proposer | 2.7 to 3.1 | 1.8 to 1.9; the first up to 3.1 | 1.8 |
| The round that commits | 5.9 | 6.0 | 5.4 |
| The next height | 19.7 | 11.4 | |

No change touched the first two rows, which vary with the attempt that a slow requester joins. With one burned round and no absent proposer, the sum is about 20 s.
**So 15 s needs another rule of the signer**, such as one signature that skips several rounds. We changed none.

| Cause | Change | Test |
|---|---|---|
| A longer route counts as an overload, of up to 8 s. Reachability retained a silent validator for four times that, so one node took the dead for reachable for 32 s. It skipped each round 0.9 s after the others | The extension is at most four times the age of the quorum's statements | `TestOverloadRetainsSilentValidatorOnlyWhileQuorumIsSlow` |
| The first block after a halt records a commit from before it, whose signers then counted as reachable | After a halt, that commit renews only validators that are reachable already | That test covers the filter, and none its use |
| Round 0 of the next height is burned too, and the other keys waited 6 s to skip it | A bare quorum skips a hopeless round of that height at once | `TestBareQuorumSkipsHopelessRoundOnlyAtHeightAfterHalt` |

The three were measured only together, on seeds 1 to 7 and 4031.

| | First commit: range; median, s | Fourth commit, s |
|---|---|---|
| Before | 23.8 to 29.0; 26.5 | 50.1 once. In seven runs, only when the faults ended at 60 |
| After | 18.3 to 27.6; 24.3 | 40.5 to 55.5 |

Two changes were not made. Ignoring both commits after a halt would leave a chain of slow heights without reachability at the start of each.
A later round's proposer still waits 300 ms for the last block's precommits, since returning keys get into that block through it.

## The return of 350 of 1,000 validators

We had expected statements, halt proofs and repeated votes to grow with the validators, and to dominate. The figures are from one run of 1,060 nodes on small machines, with
counters for each kind of message. They precede the change below.

| Phase | Median; busiest core, % | The busiest node |
|---|---|---|
| Live | 41; 61 to 68 | Forwards batches |
| Halted | 30 to 34; 54 to 56 | Forwards batches |
| The first 2 s of the return | 68; 99 | A starting node. It replays blocks, and receives 1.3 MB/s of batches and 0.6 of identities |
| The halt proof | 63; 101 | The collector. It sends 3.3 MB/s of challenges and bundles, and spends 18% on single signatures |

A halt costs less CPU time than a live chain. **A return still costs half as much again**, and a starting node uses its whole core.

The collector was so busy that its subscribers left. A node with under two subscribers sent a large broadcast to all its peers, which kept it busy.
It now fills up to four recipients: `TestOriginWithoutSubscribersSendsLargeBroadcastToFewPeers` counts 4 copies instead of 19. We calculate that this saves a quarter of
its core. These figures include no run with it.

| Not built | Calculated gain at the mean node | Why not |
|---|---|---|
| Introduce a known identity by its hash. A node receives 1.6 MB of identities in 7 s | 2% of a core | A change of the wire format, with a fetch for starting nodes |
| Announce and fetch bundles, which arrive three times: 300 kB/s | 3% | It changes the route of attestations, and adds a round trip per hop |
| Fewer rounds of statements: 300 kB/s | | The commit gate needs one in 2.5 s, less its age on arrival |

With 250 validators, of which 88 return, the first commit follows after 3.2 s and the fourth after 6.6. Each burned round takes 0.3 to 0.6 s. The slow heights after that carry the
backlog: a block of 4 MiB needs 0.6 to 0.8 s to its polka.

## Seventy validators return

The whole of `seventy-return-internet.json` on small machines, one run at `e6a56b52`. It passes its checks.

| Return | The median node has caught up, s | First commit; fourth, s |
|---|---|---|
| Own disks | | 2.3; 5.6 |
| Restored nodes | 2.4 | 4.7; 8.3 |
| Restored nodes and signers | 4.3 | **6.7; 10.03** |
| The restored operator | 3.8 | **6.7**; 9.7 |

The shortened runs had met the goal of 5 s because their nodes had fewer blocks to fetch. Here those are up to 115 behind, and the busiest server sends 60 to 70 Mbit/s at 95% of its core.
In both slow returns the first block is large, and a sixth of the power prevotes nil, just before its proposal arrives. The polka then needs returned nodes, which lack its transactions: 1.0 to 1.5 s.
The operator's keys missed only the last block before their own rollback.

## Dark stake

`dark-stake.json` makes 1.02 blocks/s from 10 to 75 s, against a goal of 0.95. A dark proposer's round takes 0.2 s, and ends before the block is due.
The run had [no wait for dark validators](late-proposals.md), and we did not run it without that change.
