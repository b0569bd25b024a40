# 10,000 new CometBFT keys never agreed on tags

**Found by:** [a measurement of the status](../decisions/maintenance-and-monitoring.md). It repeated on three cores.

**Symptom:** Replica a entered 480,000 epochs in two minutes, and every key stayed fenced. The round trip between replicas on one host was 35 s.

**Cause:** A replica founded the epochs of all keys at once, and gave each up after 1.5 s without a majority. The messages queued for longer than that, so each arrived obsolete, and caused more.

**Fix:** A replica founds no epoch while 256 lack a majority. Its waits for a peer grow by 1 s for each 256 CometBFT keys. The two were not measured apart.
In two runs on three cores, all keys were ready within 6 s of the end of `key generate`, which took 36 and 39 s. One replica's restart then took about 20 s, and new tags after a restart of all three about 30 s.

**Cost:** With 10,000 keys, a replica waits 39 s longer before it gives up an epoch that cannot sign. Below 256 keys the waits are unchanged. No chain was attached in these runs.

**Test:** `signer/replication` `TestManyStockKeysAgreeOnTagsOverSlowLinks`, in which 1,024 keys give up 512 epochs instead of 28,672.
