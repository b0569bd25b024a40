# Four gaps in the first version of announcements

**Found by:** a model that wrote none of the code, on real processes, and the last by `TestTargetNeedsStatementAboutSourceAfterStakeHasMovedTwice` on a busy host. None was released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node reached a key holder and the clone of its peer. Both majorities signed | The node showed an announcement to nobody if it reached the announced process, as if that were the key holder's peer | It shows it to each key holder that signs with another process at that index | Family 8 of `TestPlannedHaltLeavesOneSigner` |
| A continuous key holder signed with a cloned witness that had lost its node | Only provisional processes announced, through nodes of their own | A member announces each peer until that is continuous | The same, and `TestContinuousMemberAnnouncesPeerUntilThatIsContinuous` |
| After a twin of the node had stopped, `signer confirm-moved` succeeded, and the key was vetoed again | The twin's proof counted as a veto for 30 s | Only a proof that arrives while the replica announces is a veto. An older one delays the halt proof, and the status says so | `TestOnlyNewProofOfNodeCloneVetoesReplicas` |
| A target that its restored source had vetoed needed two statements | Its status asked about its own cluster, until its node had caught up and it was suspended | It asks about the source at once. A statement about a source or a target ends the veto | `TestOneStatementEndsVetoOfOtherCluster` |

That last fix at first asked about the source after every veto, so a target that a twin of its node had vetoed could resume only by a false statement. A second model found that on real processes. Now only a veto
that another cluster can give leads to that question (`TestVetoOfTargetByCloneNeedsNoStatementAboutSource`).

The simulator had missed the first two because no fault paired a clone with an original replica. With that fault, 3 of 16 seeds failed before the fix.
