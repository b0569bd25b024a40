# A slow handshake looks like another site (open)

**Found by:** the [record of clients](../decisions/record-runs.md), in 1 of 4,001 submissions of a run on saturated cores, and in 1 of 419 during the rolling restart of seed 41019.

**Symptom:** On a chain with one site, two nodes with stake restarted with empty disks. A second later, submissions at four other validators waited about 2 s while blocks kept their pace, and one was refused for the lack of a lane.

**Likely cause:** A handshake of over 75 ms proves another site at once. Its peers report that, and a node without such a connection remembers the report for three blocks, in which no peer can hold its copy.
The run has no log of round trips. In virtual time, handshakes of 100 ms make a node refuse for 2.3 s, and those of 50 ms do not.

**Failed attempt:** The node goes by its peers' present reports, and remembers none. The refusals end, but a validator whose sentry returns with an empty disk in an isolated site then accepts with both copies in that site.
`TestSentryWithAnEmptyDiskIsNoHolderInAnIsolatedSite` shows that, and is new: no test had needed the memory. A peer that withdraws its report looks the same in both cases.
A fix needs a further state in the status, for a site that is not yet proven by 4 s of samples, which was not built.

**Still open:** `TestSlowHandshakesLookLikeAnotherSite` is the expected failure.
