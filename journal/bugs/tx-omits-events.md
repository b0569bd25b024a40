# A transaction lookup omitted its transfer events

**Found by:** a model that wrote none of the code, testing clients.

**Symptom:** `tx` and `tx_search` gave a committed transfer with no events, so a wallet that credits events saw no
payment.

**Cause:** They read the stored result, which lacks the events that follow from the bytes.

**Fix:** They use `getResult`, as every other method does.

**Test:** `TestTransactionLookupHasTheEventsOfBlockResults`.
