# A block commits 5 s after the signers lose power

**Found by.** `TestPromisesHoldBesideMisbehavingNode`, in one CI run.

**How it showed.** The signer of a third of the power lost power, and its nodes kept running. All nodes committed a block 5.2 s later, after reporting
the halt. That was about when the misbehaving node's ban ended, so it probably supplied the last precommit.

**Cause.** A node stated `CanVote` until its silent signer connections timed out, after 3.5 s. Each such statement keeps the commit gates open for another 2.5 s.

**Fix.** A node signs a statement with `CanVote` only after a majority of its signer has answered a ping, later than the challenge arrived. It counts its own key as of
the last such answer. The signed bytes are unchanged, so nodes of 2c8fdea accept and relay these statements. Their own keep the old bound until they upgrade.

**Tried.** Withdrawing `CanVote` once a heartbeat is 0.5 s overdue left a bound of 4.3 s. It remains, to end the wait of pending statements. Signing the age of the last
answer was rejected: a relay of 2c8fdea verifies and encodes only the fields that it knows, and would disconnect the sender.

**Tests.** `TestCanVoteNeedsSignerAnswerAfterChallenge`, `TestOwnKeyOpensGateOnlyFromSignersLastAnswer`, `TestKeyWithUnresponsiveSignerDoesNotOpenGate`.

**Cost.** A statement takes up to a round trip to the signer longer, plus 20 to 140 ms. A polled node pings each replica up to ten times a second. In an overload, an answer
counts for the overload delay, like every other timeout, so the bound grows by that delay. A validator whose signer stalls counts as unreachable sooner.
