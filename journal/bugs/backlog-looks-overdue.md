# Origins resent a backlog just before it committed

**Found by:** a model that was changing the lanes, with a halt of 15 s on links of 12.5 Mbit/s.

**Symptom:** For 30 s after the halt, the chain made 0.53 blocks a second and committed 300 of 500 transfers a second. Origins resent up to 1.5 MB a second, while the lanes carried 0.3 to 1.1.

**Cause:** An old transaction was overdue if a block of half the last one's size would take it. That was tested after the removal of the block's transactions, so it held for the next part of every backlog.
A client that had changed nodes during the halt had several origins, and all of them resent at once.

**Fix:** `b463369e`. The test precedes the removal, and must hold for three blocks. An origin that has not sent the transaction itself waits for six. Repeated transactions fell from 27% of the lanes' bytes to 3 and 5%.

The resends had hidden a second fault: no recipe could name a batch of over six heights, so every voter fetched an old backlog. `ae19923b` fixed that.

The count at first also delayed a holder's restored transfers by three blocks.

**Tests:** `TestBacklogThatBlocksTakeIsNotResent` and `TestHolderResendsATransferAsSoonAsItRestoresIt`.
