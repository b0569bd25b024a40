# restarts-with-old-quorum expects a halt report 3 s into an outage (open)

**Symptom.** `scenarios/adverse/restarts-with-old-quorum.json` fails: at 14 s four nodes do not report the halt. No block commits in the halt, later
samples report it, and the chain resumes in 4.2 s.

**Cause.** The kill waits for the operator's precommit from 8 s on. With 0.3.0 it fired at 10.0 or 10.1 s in six of six shortened runs. It now fires at
10.7 s or times out at 11 s, in six of six. In the failing run, voters waited for a delayed proposal of round 1 and prevoted its block, so the longer timeout of later
rounds is the probable reason. A node calls a height slow, and not halted, for 4 s after it last saw a quorum voting. The checker allows 6 s from the last commit,
which was at 6.9 s.

**Not changed.** Counting the checker's allowance from the outage would loosen every halted window, and moving the window changes the test's timing.
A node that reports a halt as soon as one poll misses a quorum would pass, at the cost of more false reports on slow chains. That choice
belongs with the statements' move to the mesh.
