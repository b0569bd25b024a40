# Pending transactions never committed after an upgrade

**Found by:** CI, once, in `TestPendingTransactionsCommitAfterAnUpgradeAtHaltHeight` (K22). It was treated as a loss.

**Symptom:** Of 20 transfers that nodes of 0.3.0 had accepted in a halt, some were not committed 1,200 blocks after the upgrade.

**Cause:** The test. 0.3.0 accepts a transaction in memory, and in a halt saves it within 250 ms. The test sent SIGKILL to every node within milliseconds of the
acceptance. The backup survived only if its holder had saved it, and the holder could be the archive, which the test leaves on 0.3.0.

**Evidence:** With three copies of the test at once on five cores, about a quarter of the runs failed. A probe searched `data/mempool` for each transfer before the new binary first ran:

| Transfers on no upgraded node's disk | Runs that passed | Runs that failed |
|---|---|---|
| None | 21 | 0 |
| 4 to 9 | 0 | 7 |

In a failed run all four pools were empty and no node had logged a drop, so the new code never had those transfers. My first probe also read the archive's file, found
every transfer, and seemed to prove a bug in the migration.

**Fix:** The test waits until a node of 0.3.0 has saved its transfers, and still kills it. It now also upgrades both builds of 0.4.0, which promise the write before
the acceptance, with no such wait.

**A second failure, in the new case:** In 2 of 15 runs on busy cores, the mesh build of 0.4.0 refused the set-up's first transfer, just after the archive had connected.
That is a known bug of that release, and preceded the upgrade. The genesis now funds the senders.
The test then passed 210 of 210 runs for each of the three releases and builds, with 21 networks at once on 28 cores.

**The other failure in CI** (K21), of `TestAcceptedTransactionsExecuteOnceAfterASnapshot`, is attributed to [a catch-up that never overtook the chain](catch-up-slower-than-the-chain.md).
With that fix and with backups, the test passed 200 of 200 runs beside the rest of the suite.
