# Three violations in the record of clients without a confirmed cause (open)

**Found by.** A model that wrote none of the code, in 20 runs of random faults. Their logs were not kept, and a rerun of seeds 5205, 5208 and 5216 showed none of the three.

| Report | Attempt | Likely cause, not confirmed |
|---|---|---|
| A key missed three commits while a majority of its replicas ran | A run on saturated cores gave six such reports. In each, a majority of the key's replicas had restarted, one after another, or its only replica took 14 s to start. In seed 5306, two replicas restarted within 1.3 s, and the keys missed six to eight blocks until their next claim | The checker counts a replica from the start of its process, before it has rejoined. The promise covers one replica |
| `signer status` said "halted" 3.9 s into a partition | None in 37 partitions after [two](dead-validator-looks-reachable.md) [fixes](signer-status-trails-outage.md) of that status | Those causes, or a node that missed the last block, and so reached its halt timeout before the checker did. The checker also rejected true reports that preceded the first missed block |
| An accepted transaction was lost when its node and holder were both restored | Four nodes were restored in turn during a halt, 5 s and 1.5 s apart, and the transfer committed | The two failures overlapped, which `test/known/pending_lost_in_joint_crash.py` shows |

The first report recurred in 3 of 12 later seeds, on a busy host. In 5501, two replicas had been down. In 5507 and 5509, none had.

## With backups of transactions

Seeds 9001 to 9020 ran three at once on five cores, on three successive builds. None lost a transaction. Five seeds had other reports. Their logs were not kept,
so each cause is that of a rerun on three cores, whose options may have differed.

| Seed | Report | Rerun |
|---|---|---|
| 9016 | `signer status` said "the chain is halted as planned" while its keys were in every commit | [Reproduced with a script, and fixed](standby-at-halt-height.md) |
| 9009 | Keys missed three blocks just after a halt in which a node had restarted twice | Ten keys missed five blocks, and two on another cluster none. All replicas of the ten had been killed as the halt began, and stayed fenced until their claim committed. That is the known cost of a majority's restart; the checker excuses it for only 12 s, and the halt took 26 s |
| 9008 | A follower said `slow`, and not `halted`, 15 s after its last commit and 1.3 s after the paused nodes had resumed | Two nodes said so 14.2 s after that block's commit, and 1.1 s after the resumption. The follower had been cut off, and had only just fetched the block, which is the documented meaning of `slow` |
| 9005, 9015 | A follower with a restored disk needed about 20 s to catch up | 9005 passed. In 9015, with an external application, an emptied follower took 16 and 28 s for about 270 blocks. On idle cores it took 2.5 s for all 446. Catch-up runs at a low priority, so busy cores are the likely cause |

One rerun of 9015 lost five accepted transactions. Every node crashed, and their origin's disk was restored. 14 blocks later the chain halted, and three more nodes lost their disks.
The holder is unknown, so this is probably the loss of two disks, which no promise covers. In 12 trials of such a crash, the holder's copy always committed: after 11 or 12 blocks if the holder proposes, and otherwise after 14 or 15. [A script has since reproduced that loss, and the wait is shorter](holder-keeps-only-copy.md).
