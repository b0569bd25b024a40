# A third of a block that PrepareProposal omitted emptied every block

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** After one client sent 800 kB that `CheckTx` accepted and `PrepareProposal` omitted, no node's transactions committed.

**Cause:** The application got only as much as the proposer's size limit. That starts at a third of a block, and only large blocks raise it.

**Fix:** After a block below a sixth of `max_block_bytes`, an external application gets a whole block's worth. The limits for a halt and for
the uplink still apply. After a round has timed out, so does the size limit: without that, an application that needs 60 ms per transaction took 33 s for a burst's
first block instead of 10 s. That was measured with real processes, and has no test.

**Test:** `TestExternalApplicationIsOfferedAWholeBlockAfterASmallOne`.

**Cost:** The first block of a burst can be three times as large, and take that much longer.

**Open:** Omitted transactions that fill a whole block, or the uplink's limit, still hide all later ones (`test/known/omitted_burst.py`). That limit is
initially 3.8 MB for each second of the interval. The application may include all that it gets, so offering more risks blocks that cannot spread in time.
