# A resume lost a stock key's lock, and a restart completed a refused prevote

**Found by:** a model that wrote none of the code, testing [the lock on every replica](bug-replica-misses-stock-lock.md).

**Symptom:** After a resume, a replica accepted a prevote against the lock. Its peers refused it until one restarted. The chain then forked.

**Causes:** A new epoch passed on no lock. And a refusal is not logged, so a peer proof or a resume completes the refused vote.

**Fix:** Only of the first. A replica applies the locks in its peers' replies to a Join.

**Test:** `TestResumeKeepsLockOfPeers`, in `signer/lease` and in `test/stock`.

**Open:** The second, for a replica that accepts the prevote while it is cut off (`test/known/stock_refused_prevote.py`). A recorded vote
does not name its node, so a lock check there would also refuse the signed prevote of a node that had seen a later polka, and halt the chain.
