# Keys miss blocks of the main job

**Found by:** runs of `jisoo.json` with the code of `5786a171`, on a quiet 32-core machine. It is open.

**Symptom:** in four of eight runs the worst key signed 98.9 to 99.4% of the blocks, and in the one run of `jisoo-internet.json` 99.2%. Every run passed its checks. Four runs of `jisoo.json` at `3569047f` missed no block.

**Causes,** from the histories of four of those runs:

| Runs | Missed | What the history shows |
|---|---|---|
| Two of `jisoo.json` | Height 3, by 21 and by 3 keys | It committed in round 0, and the key that we traced signed only skips. That is the cost of [round windows](../decisions/round-windows.md#costs) at a launch, for a key whose claim is late: a regression |
| One of `jisoo.json` | Height 179, by two keys | 1 s after `dc-a`'s isolation ended, a standby's precommit was signed 1.4 s after its decision. The cause is unknown. That run's worst key missed another block, which was not traced |
| `jisoo-internet.json` | Height 177 by all 60 keys, and 178 by one | The traced standby had no answer to either vote until 2.7 s after the decision. The cause is unknown |

**Test:** none. Run the scenario with `--history`. Its report lists the blocks that the operator's keys missed.
