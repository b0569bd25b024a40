# Concurrent submissions made a validator miss blocks

**Found by:** a model that wrote none of the code (CLIENTS-9).

**Symptom:** With 200 clients, and 10 ms for each `CheckTx`, a validator missed 4 to 6 of 20 blocks. With 4 clients at the same rate it missed none.

**Cause:** `Commit` needs the mutex of `CheckTx`. Go's mutex serves long waiters in order, so `Commit` waited for all 200, or 2 s.

**Fix:** Submissions queue on a mutex of their own, and only one at a time waits for that of `CheckTx`.

**Test:** `TestCommitDoesNotQueueBehindAllClients`.
