# A peer without stake could still set the work of several handlers

**Found by:** a model that read the mesh's handlers after [one message of routes had hung a node](routes-with-one-prefix.md). It looked for work that grows faster than its message, and for limits
on each identity instead of in total. The figures come from the tests below, which drive the real protocols on a simulated network; none was repeated on real processes.
The eleven earlier guards against faulty peers [had been ported](../decisions/promise-check-on-mesh.md#the-ported-reproductions) before.

| Trigger | Before | Fix | After | Test |
|---|---|---|---|---|
| One message of 30,000 statements names an identity of 1,024 keys. Each item looked up every key five times | 9 s in the event loop | An identity caches its members for the current validator sets | 16 ms | `TestMembershipIsComputedOnceForEachValidatorSet`, `BenchmarkItemsOfLargeIdentity` |
| One message has 30,000 forged votes of a distant round | 2.2 s in the event loop | They are verified in batches, up to the first forgery | 20 ms | `TestVerificationEndsAtFirstForgedGroups` |
| 256 invented nodes of 64 keys answer each wave | 16,896 signatures at every node | 512 keys outside the sets for each wave | Under 1,024 | `TestKeysWithoutStakeAreLimitedInTotalForEachWave` |
| An identity lists a validator with a forged endorsement, and so counts as staked | 1,060 signatures for 20 statements | That endorsement is verified before the others | 60 | `TestForgedEndorsementsOfValidatorsCostFewChecks` |
| A peer sends many forged statements of one node, and reconnects | They stayed queued, and one was verified every 30 ms | Those of a closed connection do not wait | None stays | `TestStatementsOfClosedConnectionDoNotWait` |
| 20 peers send routed messages, each from a new identity of 64 keys | 66,000 signatures | Keys cost tokens, and peers without stake share a budget | Under 4,800 | `TestNewIdentitiesOfPeersWithoutStakeAreLimitedInTotal` |
| Each of several peers announces 16,384 routes | All were kept, and sorted at each connection | A limit in total | 32,768 | `TestRoutesOfPeersWithoutStakeAreLimitedInTotal` |
| A peer keeps changing 2,048 distances | 3.7 MB to every peer in 5 s | Announcements have a rate | Under 0.72 MB | `TestChangingRoutesAreAnnouncedAtLimitedRate` |
| A peer reconnects with new keys, and so gets new budgets and sheds its ban | No limit | New inbound peers without stake have a rate | 2 a second | `TestLimitReconnectionsWithNewKeysInTotal` |

The handlers of parts, hints, extensions, feeds, challenges and grants needed no change. Those of submissions and backups were only skimmed.

**Cost:** During such an attack, a new route can wait for about a second, followers in the attacker's subnet are declined, and the routed messages of followers can be dropped at the attacked node.

**What remains:** Work that is linear in the bytes received has no limit in total, so peers with a fast link can still load a node. A message of claims now ends at its first invalid one. A peer with any stake, or with many subnets, is not subject to the rate of connections.
