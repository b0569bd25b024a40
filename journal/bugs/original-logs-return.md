# Original logs counted as restored after a start without them (stock-2)

**Found by:** a model that wrote none of the code, following the first remedy for lost logs.

**Symptom:** Two replicas started once without their volumes. The refused resume advised the original disks, and was then refused with those too.

**Cause:** An empty log advanced [the markers](012-undetected-restores.md) with its first write, so the original was behind them.

**Fix:** The markers stay until the log is in use: it records a vote, an import, a retirement or a stop; it has a complete key or a Haltsafe key; or a majority is complete without it.
The write that ends the suspension syncs both markers, because a power loss and a reboot are just what would bring the original volume back.

**Rejected:** Advancing the markers at the first vote alone. The original would then hide an import or a recovery. A resume can also forward a vote under an epoch number that only the empty log holds.

**Cost:** Two syncs, once. A cluster that also has Haltsafe keys keeps the old behavior, since their replicas make promises from their start.

**Tests:** `signer/admin` `TestOriginalLogsReturnAfterUnusedEmptyOnes`, and `test/known/stock_original_logs_return.py`.
