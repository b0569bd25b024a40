# A block commits 5 s after the signers lose power

**Found by.** `TestPromisesHoldBesideMisbehavingNode`, in one CI run.

**How it showed.** The signer of a third of the power lost power, and its nodes kept running. All nodes committed a block 5.2 s later, after reporting
the halt. That was about when the misbehaving node's ban ended, so it probably supplied the last precommit.

**Cause.** A node stated `CanVote` until its silent signer connections timed out, after 3.5 s. Each such statement keeps the commit gates open for another
2.5 s. `test/known/signer_outage.py` with `PRECOMMIT_DELAY_S = 5` showed it in 4 of 4 runs, and also on afc21b1.

**Fix, in part.** `CanVote` is false once a heartbeat is unanswered for 0.5 s, plus two round trips and the overload delay, unless a majority still answers.
The node checks that four times a second. With delays of 4.3 and 5 s, none of 8 runs committed.

**Still open.** Noticing takes up to 1.75 s, so the bound is about 4.3 s and not the promised 2.5 s, and more in an overload. Closing that needs statements
that carry the age of the signer's last answer, which changes their signed bytes. That was not tried.

**Tests.** `TestKeyWithUnresponsiveSignerDoesNotOpenGate`, `TestConnectionIsUnresponsiveFromOverduePingUntilNextFrame`; `signer_outage.py` for the rest.

**Cost.** A validator whose signer stalls counts as unreachable about 2 s sooner, and can lose a turn to propose.
