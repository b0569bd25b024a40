# One origin's omitted transactions stopped every other origin

**Found by:** models that wrote none of the code, with an external application (POOL-8, POOL-15, INCIDENTS-3 to INCIDENTS-5).

**Symptom:** Nothing committed, or every node refused, for up to 600 blocks. It took a block of omitted bytes, one omitted transaction that wanted `max_gas`, or 500 with a `CheckTx` of 3 ms.
Separately, a client whose transaction was refused because the application's pool was full was told that its sequence was used.

**Cause:** The shares counted only bytes, and of the whole block, so the executor cut exactly the other origins' part. Every node checked the whole backlog after each block, before any submission.
That also kept a node from taking up its own log. The wrong refusal was the answer to a repeated check.

**Fix:** A transaction costs its largest part of bytes, count, gas and check time, and the streams share seven eighths of a request. The rest of an omitted stream is not checked, and a full pool evicts it.
Resends keep streams apart, since a merged one would be held back as a whole. Background checks yield every 2 s. A client gets the first refusal.

**Cost:** An origin's omitted backlog now delays its own later transactions from seven eighths of a block, or once its checks take two thirds of an interval.

**Tests:** `TestOmittedBacklogTakesOnlyItsShareOfEachLimit`, `TestTransactionsThatExceedTheirSharesTakeTurns`, `TestOmittedBacklogsDoNotFillThePool`, `TestProposerWithAnOmittedBacklogTakesOtherOrigins`, `TestClientGetsTheFirstRefusal`.

## Later finds

A further model broke that fix twice, on real processes.

| Symptom | Cause | Fix and test |
|---|---|---|
| A client sent a held transaction to the other nodes too, and all their later ones waited | An item was held if any of its streams had ended, and then ended the others | It is held only if none has room. `TestTransactionBehindAnOmittedBacklogTakesItsPositionAtASecondNode` |
| After two or three restarts of the backlog's origin, nothing committed | Each resend and restart adds a stream to an item. At 16, a held item ended every stream | Beyond 32, it ends only the streams that some item could not list. `TestOmittedBacklogInManyStreamsStopsNoOtherOrigin` |
