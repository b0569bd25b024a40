# restarts-with-old-quorum expects a halt report 3 s into an outage

**Symptom.** With 2277fd42, `scenarios/adverse/restarts-with-old-quorum.json` fails: at 14 s four nodes do not report the halt. No block commits in the halt, later
samples report it, and the chain resumes in 4.2 s.

**Cause.** The kill waits for the operator's precommit from 8 s on. With 0.3.0 it fired at 10.0 or 10.1 s in six of six shortened runs. With that commit it fires at
10.7 s or times out at 11 s, in six of six. In the failing run, voters waited for a delayed proposal of round 1 and prevoted its block, where they had
prevoted nil. A node calls a height slow, and not halted, for 4 s after it last saw a quorum voting. The checker allows 6 s from the last commit,
which was at 6.9 s.

**Decision.** The commit is [reverted](../decisions/local-pace-faults.md), and the scenario then passed three of three runs. It still passes only because its trigger
fires by 10.2 s. Counting the checker's allowance from the outage would loosen every halted window, and moving the window changes the test's timing.
A node that reports a halt as soon as one poll misses a quorum would pass, at the cost of more false reports on slow chains. That choice
belongs with the statements' move to the mesh.
