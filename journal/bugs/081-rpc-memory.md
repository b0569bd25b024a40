# Requests within the limits took gigabytes

**Found by.** A model that wrote none of the code, testing the RPC with large input.

**Symptom.** Subscriptions with 4 MB IDs, batches of small results and requests with 27,000 headers each took over 1.5 GiB. One slow reader
of a batch held all 96 MiB for minutes.

**Cause.** A subscription kept its ID uncharged. The exemption for small messages applied to each result. net/http bounds header bytes, not
lines. A reply's timeout restarted with each megabyte.

**Fix.** IDs, error texts and header lines have limits. The exemption applies to a whole message. A batch may take half of the budget, and a
slow reader gets no further time once another message has been refused.

**Test.** `TestReplyRepeatsNoLargePartOfRequest`, `TestSmallResultsOfOneBatchCountTogether`, `TestHeaderLinesAreLimitedForEachRequest`,
`TestSlowReaderKeepsMemoryOnlyWhileNobodyLacksIt`.

**Cost.** Results beyond 48 MiB in one batch are errors.

**Rejected.** Counting headers in the handler, which a request with an unfinished header never reaches.
