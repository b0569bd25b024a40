# Submissions waited up to 30 s for an answer

**Found by:** a model that wrote none of the code, with real processes at `7df23c41`, and the counts of unanswered requests in every overload.

**Symptom:** Clients offered twice the capacity, and answered each refusal with the fee that it named. 419 of 1,494 requests took over 10 s, and so did 28 of 50 with a millionfold fee.
Without an auction, a burst on thin links left thousands unanswered for the load generator's 3 s.

**Cause:** In a burst, a halt and `thin-burst.json` in virtual time, every request that timed out at a running node already had its backup, and waited only for the lanes. No wait had an end of its own.

| Wait | Its limit before |
|---|---|
| An RPC worker, to parse, to run, and again to encode the answer | 3 s, 3 s, and none |
| A lane that the node expects | 5 s, and it held the worker meanwhile |
| The lanes and the holder | 5 s without progress of any predecessor |
| The outbox | 32 MiB. Only the bytes that paid as much counted, but entries leave in order |

**Fix:** `2ea244a1`. A request has one deadline, 2.5 s after its arrival. The lanes are awaited for at most 1.5 s, since only the backup protects the transaction.
An origin refuses every price while its outbox or its backup is late. Both kinds of request in that auction now take at most 1.8 s.

**Cost:** An external application that keeps `CheckTx` waiting for 2 s now causes a refusal, as does a wait for a lane of that length. `broadcast_tx_commit` keeps its longer timeout.

**Tests:** `TestEveryWaitOfASubmissionEndsAtItsDeadline`, `TestBackupSufficesOnceTheLanesAreLate`, `TestRisingPricesLeaveBoundedOutbox` and `TestLateBackupRefusesEveryPrice`.
