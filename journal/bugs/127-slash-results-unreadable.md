# A large slash made block results unreadable

**Found by:** a model that wrote none of the code, testing the chain's rules.

**Symptom:** `block_results` of a block that slashed 220,000 delegators always answered "overloaded", so an exchange
could not pass that height.

**Cause:** A slash emits two events for each delegator, and the RPC's memory budget also bounds one reply.

**Fix:** `block_results` takes a `page`. Without one, results that do not fit get an error that names the pages.
Dropping the events would have broken audits, and not helped blocks that exist.

**Test:** `TestResultsOfALargeSlashArePaged`. A copy of the reproduction pins only its final genesis file, requests the pages,
and finds all 220,000 slash events, which rules version 3 spreads over five blocks.
