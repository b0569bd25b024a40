# B91: a quorum that completes three rounds late is lost

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** After two cuts and a signer restart, a chain of honest nodes stayed halted with 90% of the power online. With a late prevote, two
conflicting locks never resolved.

**Cause.** The vote store keeps three old rounds, and consensus two. Gossip delivered only new votes, so consensus counted the last vote alone.
Gossip did see the quorum, and so stopped repair. It also never reported a peer one height ahead while the height was decided.

**Fix.** The store reports each polka and commit as a whole when it completes, and gossip delivers that group. A peer one height ahead is
reported to catch-up once the decision is a second old. Equal windows would not do: the two parts change rounds at different moments.

**Tests.** `TestCountQuorumWhoseVotesAreAnyNumberOfRoundsLate` (200 seeds, the real store and machine), `TestReportPeerOneAheadOnceDecisionIsOverdue`.

**Cost.** Two more events for consensus per round.
