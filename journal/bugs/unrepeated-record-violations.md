# Three violations in the record of clients without a confirmed cause (open)

**Found by.** A model that wrote none of the code, in 20 runs of random faults. Their logs were not kept, and a rerun of seeds 5205, 5208 and 5216 showed none of the three.

| Report | Attempt | Likely cause, not confirmed |
|---|---|---|
| A key missed three commits while a majority of its replicas ran | A run on saturated cores gave six such reports. In each, a majority of the key's replicas had restarted, one after another, or its only replica took 14 s to start. In seed 5306, two replicas restarted within 1.3 s, and the keys missed six to eight blocks until their next claim | The checker counts a replica from the start of its process, before it has rejoined. The promise covers one replica |
| `signer status` said "halted" 3.9 s into a partition | None in 37 partitions after [two](dead-validator-looks-reachable.md) [fixes](signer-status-trails-outage.md) of that status | Those causes, or a node that missed the last block, and so reached its halt timeout before the checker did. The checker also rejected true reports that preceded the first missed block |
| An accepted transaction was lost when its node and holder were both restored | Four nodes were restored in turn during a halt, 5 s and 1.5 s apart, and the transfer committed | The two failures overlapped, which `test/known/pending_lost_in_joint_crash.py` shows |

The first report recurred in 3 of 12 later seeds, on a busy host. In 5501, two replicas had been down. In 5507 and 5509, none had.

## With backups of transactions

Seeds 9001 to 9020 ran three at once on five cores, on three successive builds. None lost a transaction. These reports were not investigated:

| Seed | Report |
|---|---|
| 9016 | `signer status` said "the chain is halted as planned" while its keys were in every commit. It is [reproduced and fixed](standby-at-halt-height.md) |
| 9009 | Keys missed three blocks just after a halt in which a node had restarted twice |
| 9008 | A follower said `slow`, and not `halted`, 15 s after its last commit and 1.3 s after the paused nodes had resumed |
| 9005, 9015 | A follower with a restored disk needed about 20 s to catch up |
