# A bare quorum on slow links needs most of its 30 s (open)

**Found by.** Runs of `bare-quorum-slow-links.json`, which is also the test.

**Where the time goes.** Six runs resumed in 17.9 to 18.7 s, and their longest gaps were 18 to 26 s. In the one whose debug logs were read:

| Time | Step |
|---|---|
| 10 s | Restarts, catch-up and the halt proof |
| 3 s | A round that is skipped, probably as burned |
| 5 s | The round that commits, with 1.2 s per signature |
| 24 s, at a later height | Two rounds lost to timeouts, two that were skipped, and one that commits |

**Likely cause of the long gaps.** One nil prevote fails a round of a bare quorum. The slowest proposer enters its round late, and needs 1.8 s to sign and send, against a
timeout of 2 s. That timeout grows only on nodes where one has expired, and not for their first two silent rounds.

**Not tried.** While under 3/4 is reachable, let the propose timeout follow the duration of the previous round.
