# B108: polls keep slow blocks slow

**Found by.** A model that read the journal for known limits.

**How it showed.** With 1,000 validators, a relay carried 5.1 MB of statements per block, and the first commit after a return took 32.5 s.

**Cause.** The poller never recorded that a quorum had answered. After 1.5 s of demand, which never ends on a slow chain, every poll therefore counted as failed:
it asked all validators through both relays, and after 3 s it was flooded too.

**Fix.** A poll that over two thirds answer with `CanVote` counts as answered. A late copy of a flooded challenge no longer restarts a flood whose poll has expired.
The run on 1,000 machines could not be repeated, so its result stands.

**Tests.** `TestAnsweredPollsOfSlowChainStayPartial`, `TestLateCopyDoesNotRestartExpiredFlood`.

**Cost.** Validators that only a flood reaches count as unreachable while a quorum answers without them.
A small network floods for 30 s after any poll without a quorum, as at its start. Eight validators with 5 s blocks then exchange 982 kB of statements per block, and 159 kB afterwards.
