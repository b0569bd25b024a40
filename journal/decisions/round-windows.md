# Round windows: a proof against clones

## The problem

A [veto](announcements.md) stops a clone only if it arrives within the two rounds that a halt proof fences. If the two nodes hear nothing of each other for longer while each reaches a quorum, both sign.
A node with 1,000 keys and too little processor time [did that without a network fault](../bugs/clone-outlasts-veto.md). A signer that cannot prove its safety should refuse.

A proof must bind the original too. A clone cannot be told from a restart, so it must get to sign. The original must then stop without hearing of it, so it must need something, again and again, that others can withhold.

[The protocol](../../docs/design/signer-protocol.md#windows) has the rules, which commit `194cb7a4` built.

## A wrong guess: too expensive to build

The design was first checked in `spec/window.pml` and set aside, on the estimate that skips and collections would use up the 30 s, and stall a live chain. So a prototype measured the least possible cost:
attesters stored nothing, and a halt proof counted as a grant. All runs are in virtual time, on server machines.

| Layout | `bare-quorum-slow-links.json`: first commit; fourth, s, in three seeds | `dark-stake.json` at 100 tx/s: longest block, s |
|---|---|---|
| No windows | 24.7 to 25.4; 52.5 to 53.3 | 2.3 |
| First window of 2 rounds | 17.7 to 27.0; 48.9 to 55.4 | not run |
| **3 rounds** | 17.8 to 26.5; 47.6 to 54.9 | 2.9; its other height with four rounds took 1.3 |
| 4 rounds | 25.0 to 26.9; 60.3 to 60.5 | 2.3 |
| Two free and two granted rounds in turn, which a live chain skips | 22.8 to **30.5**; 56.6 to 58.7 | stopped for lack of memory |

A halt proof already burns two rounds, and the round after them often has an absent proposer. No operator's key missed a block of `dark-stake.json`.

## Options that were only reasoned

| Option | Why not |
|---|---|
| Windows only in a height that has lasted long | A lagging original takes an old height for a young one, so it rests on clocks. And the clone must wait until each later height is old |
| A quorum of nil precommits opens the next round, and attesters of a halt promise to skip instead | A live chain pays nothing, but it changes consensus, and each height after a halt needs a quiet period and a collection in series |
| The original yields when it sees the clone's challenge | Any validator can forge one, and a missing challenge is no proof either |
| Only skips, and votes for the one proposal of a round | A cloned proposer makes two |
| A grant for each replica | A witness without a node could not sign beyond round 2. So a key holder asks for its majority, and checks that when a vote is issued |
| A restarted attester grants no window that can have opened | It holds in the model for any number of restores (`RESTART_CLOSES_WINDOW`). But a power loss everywhere in round 1 then closes rounds 3 to 6, at 2.8 s each on slow links. Attesters log their grants instead, and a restored one counts as a liar |
| A lock proof with each grant | It could not be collected ahead of its window. A cloned key can therefore prevote against its twin's lock, and counts as Byzantine for forks, as before |

## What the model had missed

- **A request must be signed.** Otherwise a collector gives every window to an invented process, and the chain halts at round 3. The signature makes a request about 136 bytes, so 1,000 validators need two challenges.
- **A liar among the fast answers is no refusal.** A key gives a window up at once only if a third refuses, and otherwise after the quiet period.
- **An incomplete grant is stored too.** Requests during an outage would make every later restart lose its window, so they wait for a reachable quorum.
- **A replica's logged peers may be dead.** A request that named them would be a rival of the next one, so it names only confirmed peers.
- **Attesters of 0.4.0 need no upgrade.** An attestation lists refusals and not grants, so theirs grants everything. They add no safety, and halt nothing.
- **The next height needs a grant too,** since a claim is in force only two heights later. Every request now covers it.

## Results

| Check | Result |
|---|---|
| Simulator, with a clone and every veto lost | Rules version 4: a double signature in 17 of 40 seeds. Version 5: none in 400 |
| The same, when `key migrate` reaches only the clone | 100 of 100, and none in 100. This was expected to stay open, but a target is continuous only if its source was, and a clone never is |
| Simulator, all profiles | 3,000 seeds before a request covered the next height, and 1,200 others after |
| `bare-quorum-slow-links.json`, seeds 13 to 32 | First commit after 22.4 to 28.1 s (median 25.9), against 19.3 to 27.1 (24.8) without windows. Of 14 other runs, seed 9 **failed with 30.7 s** |
| `dark-stake.json` at 100 tx/s | The longest block took 2.3 s, as before, and no key of the operator missed one |
| `fence/clone_of_many_keys_in_rounds`, 1,000 keys on real processes | Two runs passed. Their vetoes came in time, so they say little about windows |
| `seventy-return.json` at 50 tx/s | First commits after 1.3 to 2.2 s, fourth after 4.0 to 4.8 s |
| 200 validators on small machines and three continents, 40% return; one run each | First commit after 3.8 s instead of 3.1, and the second 2.1 s later instead of about 1. Ten keys were too late for the first |

The row of `seventy-return.json` predates the coverage of the next height.

## Costs

- A key with a halt proof misses the blocks that commit in rounds 0 to 2 until its claim is in force. That includes a key whose first claim misses block 1 of a launch.
- **A restart after round 2 has begun costs rounds 3 to 6, and those of the next height.** The dead process had asked for them, and may hold the grant. In seed 9 the height then committed in round 9, and the next took 22 s.
  Shorter windows would need a second collection in the usual case, and were not tried.
- A live height that reaches round 2 has a collection, and round 3 waits for it. A key whose request misses that challenge can miss the block.
- At 1,000 validators, a challenge and its bundle cost about 11 tokens of a live chain's budget of 8 for broadcasts. Such a height then waits until nodes stop counting the chain as live. This is calculated, not measured.
- Windows hide defects of the other fences: without fenced rounds, 300 seeds showed no double signature. So the tests of those fences, and a third of the seeds, have rules version 4.

## What is left

| Case | Why windows do not help |
|---|---|
| Rules before version 5 | Nodes of 0.4.0 collect nothing on a live chain. `TestCloneThatHearsNoVetoSignsTwiceUnderEarlierRules` in `test/known` shows it |
| The clone or its original runs 0.4.0 | It asks for no grant (`ORIGINAL_NEEDS_NO_GRANT`) |
| A third lies, is cloned, runs 0.4.0, or has lost its grants by a restore or a migration | Two quorums then need share no attester with a memory (`CLONED=1`, `RESTORED=1`) |
| A clone of a running process, memory included | It is the process that the claim and the grants name |

**Tests:** `TestCloneThatHearsNoVetoNeverSignsTwice` in the simulator, `TestCloneThatHearsNoVetoGetsNoGrant`, `grant_test.go` in `safety`, `proof` and `session`, and `TestSignersOfPreviousReleaseDoNotHaltChainWithWindows`.
