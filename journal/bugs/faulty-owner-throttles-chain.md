# A faulty owner or peer could fill the pools, or throttle a healthy chain (partly open)

**Found by:** a model that read the design of the lanes (K79), and another that read the routing of submissions. Each row was then shown in a test with a virtual clock.

| Fault | Before | Cause | Fix | After |
|---|---|---|---|---|
| An owner seals 300 kB a second through a halt of 40 s | Every pool took 12 MB, without end | Its excess drained with time, although honest lanes get credit only from blocks | None drains while the node and its peers have no new block | Under 6 MB |
| It replaces its lane each second | 72 MB, at over four times the chain's capacity | Each lane had its own burst | The excess belongs to the validator, who gets no lane for 30 s beyond it | Under 21 MB |
| 12 validators with 0.3% of the power together, beside four honest ones, report full and late lanes | 90 of 15,000 transactions were admitted | The median lag and the price counted lanes | They count power, up to a fortieth for each lane | All |
| 16 such validators open lanes beyond the 24 that were drawn | 12,871 of 15,000 | Each open lane stood for a part of the power without one, and a key counted in each lane that named it | Only the 24 best do, and a key counts once | All |
| One of 47 validators with a power of 1 each reports a lag | The limit fell to its minimum | An integer division gave all power without a lane to the highest report | The remainder is divided too | No change of the limit |
| A peer without stake floods submissions | 26 of a validator's 50 got through the same relay | Both shared one queue of 2 MiB | The former need the window of 512 KiB. Submissions and replies have a size limit at each hop | All |
| An origin sends 3,000 transactions that the others' `CheckTx` refuses in 3 ms each. A laxer configuration suffices | Other nodes accepted nothing for 68 blocks, and then missed every 16th | Each was checked 8 times, before any submission, and cost nothing in the shares | Repeated refusals get a part of each block's checks | 4 blocks |

**A wrong guess:** Seven of 24 equal owners that alone send often enough to be sampled did not throttle the chain, before or after. The likely reason is that their lag raises the number of active lanes, which adds honest samples.

In virtual time, one run each, `overload-collapse.json` committed 3,201 transfers a second before the changes to the lanes' limits and reports, and 3,198 after. `thin-burst.json` had 2,066 and 2,220 in its last two windows before, and 1,945 and 2,292 after, at the same pace.

**Cost:** Behind many refused transactions, one that becomes valid may wait for its origin's resend. A follower's submission is refused at a relay with 512 KiB in flight.

## Still open

Three of these have an expected failure with a virtual clock. The third and the fifth are reasoned.

| Row | Test | Control | With the fault |
|---|---|---|---|
| 1 | `TestFloodOfNewRefusedTransactionsDisplacesSubmissions`, with 333 checks a second | 30 of 30 submissions, beside 200 refused transactions a second | None, beside 400 |
| 2 | `TestIdleLanesOfAMinorityLowerTheCommittedRate`, with 12 idle owners that have 0.3% of the power | 1,971 of 2,000 transactions a second | 614 |
| 4 | `TestFalseLoadOfAMinorityLowersTheRateLimit` | A limit of over 2 MB a second | Under 400 kB |

| Fault | Effect | Why it stays |
|---|---|---|
| With an external application, a peer keeps sending new junk in new streams | Each transaction costs every origin and proposer one `CheckTx`, so the lanes' rate can exceed the application's | An owner cannot judge it, since its verdict could differ from the proposers'. Streams are free to create, so shares by stream do not help |
| Validators with little power open lanes and seal nothing | Each lane has an equal share of the rate, so 4 honest among 16 carry a quarter | Unequal shares would change every origin's estimate of a queue |
| An operator uses its keys in turn | Each has its own burst | The pool stays bounded, but is full |
| A validator connects to the owners, and reports a saturated core | With a third of the power among an owner's peers, it lowers that owner's rate to 256 KiB/s | The peers are no sample by power, and a cap on one peer's weight only makes it use two nodes. The owners could report their load in their batches, but an overloaded large operator would then no longer lower its peers' rate, which was not measured |
| A large minority wins over a third of the 24 lanes | It lowers the rate in the same way, for that draw | A sample of 24 has that error |

**Tests:** `TestFaultyOwnerSealsOnlyItsBurstBeyondItsShare`, `TestFalseReportsOfAMinorityRefuseNothing`, `TestLanesBeyondTheDrawCountOnlyTheirOwnKeysAndEachOnce`,
`TestFloodWithoutPowerDisplacesNoSubmissionOfAValidator` and `TestRefusedBacklogLeavesCheckTimeToOtherOrigins`.
