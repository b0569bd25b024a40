# The mesh's figures in virtual time

These predate backups of transactions, the deadline of submissions and round windows. [Runs on separate machines](where-the-time-goes.md) have replaced them.

## 1,000 validators

**In virtual time,** `scenario virtual scenarios/pace/thousand-internet.json --machine small` has 1,060 nodes and 3,000 tx/s. 350 validators lose power at 25 s, and return at 35.
Both whole runs passed, and the worst key signed every block. [The roofline](thousand-on-mesh.md#roofline) is 25% of a core.

| | Earlier build | Later build | Target |
|---|---|---|---|
| Blocks/s from 5 to 25 s | 1.00 | 1.15, after three blocks in the first 5 s | 0.98 |
| Submission to commit p99, s; refused; unanswered | 2.1; 0; 0 | 2.1; 0; 0 | 2.5 |
| Median; busiest core on the live chain, % | 41; 63 | 43; 64 | 75 |
| The same in the halt | 34; 56 | 30; 55 | 75 |
| The same in the 20 s after the return | 67; **98** | 68; **94** | 75 |
| First; fourth commit after the return, s | 7.6; 15.6 | 7.0; 15.0 | 10 for the first |
| Refused; unanswered in those 20 s | 41,071; 2,483 | 22,809; 2,656 | |

The p99 is of the submissions from 5 to 22 s. The report's own window ends with the power loss, so its last submissions wait for the return, and its p99 is 22 s.
After the return, restarted nodes are the busiest: they fetch and verify the backlog in blocks of 4 MiB.

| Variant, one run each | Result | Median; busiest core, % | Target |
|---|---|---|---|
| 27% dark, 32 s with the onset, on the later build | 1.06 blocks/s, which makes up for a slow start. The worst key signed every block. The p99 is 4.0 s, with 1 refused and 176 unanswered | 43; 64 | 0.9 blocks/s |
| A return to exactly 667, on another build | Commits after 4.6, 8.4, 10.1 and 11.2 s | 53; 70 | 10 s, then gaps of 5 |

## 200 validators

These figures of [the data path](../../docs/design/mesh-and-lanes.md) are from 260 whole nodes in virtual time, one run of each scenario:
`scenario virtual scenarios/pace/peak.json --machine small`. The worst key signed every block.

| Scenario and window | Offered; committed tx/s | Blocks/s | Submission to commit p99, s | Median; busiest core, % | Refused; unanswered |
|---|---|---|---|---|---|
| `peak.json`, before its faults | 10,000; 9,849 | 1.00 | **5.6** | 73; 93 | 5; 0 |
| Through a cut, a site's power loss and its return | 10,000; 9,982 | 1.00 | 3.1 | 73; 90 | 617; 420 |
| `overload-recovery.json`, with mixed sizes, before its burst | 2,005; 2,008 | 1.00 | 1.7 | 29; 50 | 0; 0 |
| In the burst | 8,392; 6,793 | 1.00 | 12.9 | 78; 94 | 21,233; 1 |
| From 45 s after it | 2,000; 2,002 | 1.00 | 1.7 | 29; 49 | 0; 0 |

The targets of `peak.json` are 0.98 blocks/s, and a p99 of 2.5 s, or 4 s through faults. One of its heights took 3.3 s.

| Resumption after a halt, in virtual time | First commit, s | Target |
|---|---|---|
| `seventy-return-internet.json`, one run: 70 validators return with their disks; with restored nodes | 2.3; 4.7 | 5 |
| The same run: with restored nodes and signers; the restored operator | **6.7; 6.7** | 5 |
| `bare-quorum-slow-links.json`, eight seeds | **18.3 to 27.6** | 15 |

The fourth commit follows those four returns after 5.6, 8.3, **10.03** and 9.7 s, against a target of 10. [The journal](resumption-on-mesh.md) has the time of each step.
With 30% of the power dark, `dark-stake.json` keeps 1.02 blocks a second, every vote of the operator and a p99 of 1.6 s (virtual time, small machines, one run). Its onset costs 1.5 s.

[The journal](mesh-and-lanes.md#results) has the figures of lanes alone, up to 1,060 nodes at 3,000 tx/s.
