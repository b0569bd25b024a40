# jisoo.json: 0.3.0 against 0.2.0

`haltsafe scenario run scenarios/jisoo.json` on an idle 32-core AMD EPYC virtual machine, three runs of each commit, alternated. All
passed. The signing p99 is higher in every run of `e83b5e5`, and in two of them a key missed one block. The cause is not known. On other days,
`28cb5ee` had 288 to 415 ms against 161 to 283, and the earlier `5af2cb4`, which has most of the fixes, 144 to 169 against 154 to 193.

| | `e83b5e5` | 0.2.0 |
|---|---|---|
| Blocks/s | 1.00, 0.97, 1.00 | 1.01, 1.00, 1.00 |
| Signing p99, ms | 201, 217, 380 | 197, 161, 179 |
| Decision p99, ms | 1,110, 1,112, 1,222 | 1,200, 893, 1,014 |
| Submission to commit p99, s | 3.0, 3.9, 5.8 | 4.5, 2.7, 3.3 |
| Refused submissions | 590, 163, 394 | 107, 95, 264 |
| Unanswered submissions | 1,064, 1,253, 4,400 | 1,211, 1,459, 1,338 |
| Transfers not committed when the load ended | 158, 127, 222 | 31, 16, 15 |
| CPU per node and block, ms | 89, 89, 88 | 89, 84, 83 |
| Worst key, % of blocks | 99.4, 99.4, 100 | 100, 100, 100 |
