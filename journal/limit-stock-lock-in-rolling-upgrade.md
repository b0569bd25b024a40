# A stock key has no reliable lock while a replica runs 2c8fdea

**Found by:** a model that wrote none of the code, reading the lock of stock keys.

**Symptom:** In a rolling upgrade, a standby gets a prevote against its primary's precommit (`test/known/stock_lock_in_upgrade.py`).

**Cause:** That release has no lock rule for stock keys. An upgraded replica refuses such a prevote if it knows the lock, but two on
that release are a majority without it. One of them can also be the only member of a majority that has the precommit, and does not report it.

**Why it stays:** No change here reaches those replicas. Counting none of their acknowledgements would not stop two of them, and would stop the key
whenever an upgraded replica is down. The risk is that of the release itself, and ends with the last replica's upgrade.
