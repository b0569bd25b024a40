# B104: peer-list requests and padded records block transactions and discovery

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** Ten seconds of requests for addresses left a node unable to send transactions for minutes. 64 peers with padded records stopped a seed's peer exchange.

**Cause.** Answers had no rate limit, and each added to the pacer's debt without a bound. Records kept unknown protobuf fields, so the list exceeded the limit of a message.

**Fix.** A peer gets two lists a second. Urgent messages of any kind postpone the next release of bulk data by at most 200 ms, counted from the last
release; a bound counted from now would still starve bulk data while the requests last. Records and sentry appointments are copied without unknown fields.

**Tests.** `TestLimitAnswersToAddressRequests`, `TestUrgentMessagesNeverStopOthers`, `TestPassOnAddressRecordWithoutUnknownFields`.

**Cost.** On an uplink that votes saturate, bulk data still takes about 4% of it.
