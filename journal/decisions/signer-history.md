# A history that explains a missed block

The status kept 32 runs of missed blocks in memory, so a restart, the usual cause, also erased the reason.

Sixty keys sign ten million votes a day. One JSON line of about 150 bytes each would be 1.5 GB a day (estimated, not
built). Pebble would add compactions on the disk that every vote waits for. Putting the history in the protection log would
put it on the vote's path.

Keys of one chain vote alike, so a stored record is one event with a list of key names, and five seconds of records are
compressed together. `BenchmarkHeightOfSixtyKeys` gives 189 bytes a height: 16 MB a day, or 33 days in the default
512 MiB. Stock keys group as well, because the text leaves out the timestamp. Each batch is one line with a readable
summary of its times, heights and kinds, so a query decompresses only what can match, and a torn line damages no other.

An entry is queued after its reply has been sent. A crash loses up to five seconds of them, which is why the random
administration test records signatures itself. Commands are synced before they take effect.

## Alerts

With two of three replicas dead the old rules raised two critical alerts per key, and with all three dead only warnings,
because the metrics had vanished. The rules now start from Prometheus's own `up`, count keys per cluster, and silence a
symptom while its cause is pending or firing. The test runs them in Prometheus with shortened durations.
