# One account could break the list of validators

**Found by:** a model that wrote none of the code, testing the chain's rules.

**Symptom:** After 150,000 validators were created and emptied, `query validators` always failed, and a scrape of the
metrics took 3.7 s and 1.5 GB.

**Cause:** The query had no pages, and the metrics and the dashboard decoded all of it.

**Fix:** The query is paged, and the client reads all pages. The metrics and the dashboard look up only their keys and
the jailed ones. Empty validators are not deleted, since their records keep offenses punishable and their addresses from
receiving transfers, and one token would keep them anyway.

**Test:** `TestLongValidatorListIsPaged`.
