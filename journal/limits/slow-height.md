# A very slow height is reported as a halt

**Found by:** a model that read the journal for known limits.

**Symptom:** Nodes report a halt although the height commits in the end: after 14 s with one-second blocks, or after 4 s where polls are further apart than that.

**Why no fix is possible:** Until it commits, a slow height looks like one that never will, as with a hung application or a block of which every copy is lost. In both,
a quorum states that it can vote. The second must be reported within a fixed time, so the first is too. Likewise, between two polls a working quorum looks like an
outage, which must be reported after 4 s. Polling that often in an overload, or with a quorum of over 330 validators, is what kept slow blocks slow.

**What was avoidable:** Reports while a quorum had just answered. With blocks under a second, the timeout also expired before any such answer counted
(`TestMissedRoundOfFastChainIsNoHalt`; found independently by a model that wrote none of the code, cutting off one validator of four).

**Test:** `test/known/slow_height.py` executes one block in 20 s.
