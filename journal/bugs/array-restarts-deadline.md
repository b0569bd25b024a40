# Each submission of a JSON-RPC array had its own deadline

**Found by:** a model that reviewed [the deadline](submissions-without-deadline.md).

**Symptom:** An array of 100 submissions could take 250 s, and took 100 round trips to the holder on a healthy chain.

**Cause:** Its entries ran in turn, and each restarted the time of arrival.

**Fix:** Consecutive submissions share one arrival time. That alone would refuse the end of a long array on a healthy chain, so each starts once its predecessor waits for the backup, as messages on a WebSocket do.
They also share the 600 ms in which a refused transaction waits for a predecessor, of which four would have used the whole deadline. Any other method still waits for all earlier entries, and starts a new deadline.

**Cost:** If an external application needs over 2 s for the checks of one array, the rest is refused, and must be sent again.

**Tests:** `TestSubmissionsOfAnArrayShareTheDefaultDeadline`, which also asserts the 2.5 s, and `TestSubmissionsOfAnArrayAreAdmittedInOrderAndShareTheWaitForTheBackup`.
