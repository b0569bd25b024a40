# More transfers stayed uncommitted than were refused

**Found by.** The run at 8,000 transfers a second in `../decisions/multi-machine.md`: 99,806 of 200,000 never committed, with 75,156 refusals.

**Probable cause.** The two counts are not comparable. The chain committed 4,206 a second, so that step of 25 s left about 95,000 behind.
The load generator withholds a sender's later transfers after a refusal, so most of a backlog is never sent, while one transfer can
be refused many times. Others were still in pools. Without that run's record, this is not proven.

**Check.** Eight nodes were offered twice their capacity for 40 s, one was killed every 10 s, nothing was resent, and the pools were left to
drain. All 91,300 accepted transfers committed. Two earlier attempts showed no loss either. Nothing was changed.
