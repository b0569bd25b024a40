# Repairs used the block size of another height

**Found by:** a model that wrote none of the code (storage-4, storage-5).

**Symptom:** After a vote for 16 MiB, skipped blocks were never fetched over 100 Mbit/s. After a vote from 16 to 1 MiB, fetching 54 blocks took 3.1 GiB.

**Cause:** The queue for responses was sized once, from the limit at the start, and dropped the third response silently. A batch counted its blocks by today's limit.

**Fix:** The queue is sized for the largest possible block, and a response that still does not fit becomes a refusal that the requester retries. A batch
ends at 32 MiB of fetched blocks and results. No other value is derived from the limit at the start.

**Tests:** `TestQueueResponsesOfLargestBlocks` and `TestEndRepairBatchByFetchedBytes`.

**Cost:** A peer's queue holds up to 64 MiB instead of 40. A batch that ends early needs a second state proof.
