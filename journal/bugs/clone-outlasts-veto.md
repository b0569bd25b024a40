# Eight ways in which a clone stayed unfenced beside its original

**Found by:** a model that wrote none of the code, on real processes of 0.4.0. `signer audit verify` confirmed the double signatures.

**Symptom:** In a planned halt, a second signer of a key became unfenced and stayed so. Once rounds passed, both signed.

**Cause:** One veto of one challenge was all that stopped a clone, and its absence counted as proof.

**Fix:** [Announcements](../decisions/announcements.md), stored vetoes and logged incarnations.

| Bug | How the veto failed | What ends it | Family in the simulator, and failing seeds of 16 without the fix |
|---|---|---|---|
| signer-6 | Vetoes arrived one by one, and each replica returned by a peer proof of the other two | A vetoed replica gets no proof from provisional peers | 0: 4 |
| fence-1 | A restart forgot that a copy had superseded a peer, and signed with that peer again | Incarnations are logged. With a restored log, the peer's announcement is vetoed | 1: 1 |
| fence-2 | A single replica vetoed only one of the three that replaced it | A member vetoes every replacement | 2: 6 |
| fence-3 | The original returned by a peer proof, so neither side sent a challenge | Announcements repeat | 3: 5 |
| fence-4 | The clone did not know the replica keys of `signer replace` | The consensus key signs | 4: 6 |
| fence-5 | The image had the node key too, and peers kept only one of the two nodes | The nodes prove to each other that both run. Floods of vetoes reach the origin's node ID | 5: 9 |
| fence-6 | A retired source did not veto (a). A clone without a node retired for its original (b) | A retired replica vetoes. A handover's target announces which indexes have retired | 6: 1, and 7: 16 |
| fence-7 | With 1,000 keys each veto visited every key, took up to 41 s, and was sent four times only | One veto covers all keys, and announcements repeat | Not modelled: the simulator has no processing time |

fence-7 is narrowed, and not closed. With both nodes on one core that other work had saturated, so that each got 15 to 30% of it, one run of six still left 488 keys unfenced after 30 s, without a double signature.
In an instrumented run under that load, the original's node was over a minute behind on the frames of its replicas, among which a veto waits. From rules version 5, [windows](../decisions/round-windows.md) keep such a clone from signing twice.

The simulator had missed them because its only profile with such clones had no restart, cut or command, and its vetoes nearly always preceded the halt proof. `planned-halt` has those faults, delays and loses
vetoes, and checks that no two disjoint majorities stay unfenced.

Its first version failed seed 110805 of 4,000 with the fix. It had cut a single replica from its node while rounds passed, so that [no veto could arrive](../decisions/round-windows.md). Such cuts now end before the rounds.

The same change closes what that model had only read: a former cluster whose first replica is down, a target that its source has declared dead, a node that reaches one replica of the original, an evicted memory snapshot
that a restart readmitted, and attestations that outlived the removal of a fenced key.

**Tests:** `TestPlannedHaltLeavesOneSigner`, `internal/signer/safety/announcement_test.go`, `TestWitnessVetoesThroughPeerAfterEveryEarlierVetoWasLost` and `TestReportSharedNodeKeyToBothNodes`.
