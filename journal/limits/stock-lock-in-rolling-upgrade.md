# A stock key has no reliable lock while a replica runs 2c8fdea

**Found by:** a model that wrote none of the code, reading the lock of stock keys.

**Symptom:** In a rolling upgrade, a standby gets a prevote against its primary's precommit (`test/known/stock_lock_in_upgrade.py`).

**Cause:** That release has no lock rule for stock keys. An upgraded replica refuses such a prevote if it knows the lock, but two on
that release are a majority without it. One of them can also be the only member of a majority that has the precommit, and does not report it.

**Why it stays:** No change here reaches those replicas. Counting none of their acknowledgements would not stop two of them, and would stop the key
whenever an upgraded replica is down. The risk is that of the release itself, and ends with the last replica's upgrade.

**Tried:** An upgraded key holder counted no acknowledgement of that release for a precommit for a block. With only a upgraded, its node then
got no precommit, without any fault. With only the witness upgraded (`UPGRADED=w`), the prevote was still signed: both signatures come from 2c8fdea.
The change was dropped. With any two replicas upgraded, the script's prevote is refused without it. The case in which one of those two has missed the precommit remains, by reading.

**Rejected:** Refusing to start beside a standby. The two replicas on 2c8fdea would go on serving both nodes.
