# Noticing a restore from local evidence

## A copy over the log

`cp -a backup/. data/` keeps inodes and birth times, so the replica called its record intact.

| Option | Result |
|---|---|
| Store the time in each batch, and compare it with the file's | A new log format. A pause between the two readings, or a lost last write, looks like a restore |
| Store the inactive file's change time | A power loss during compaction looks like a restore |
| Change time later than modification time, and an empty file with a fixed old time | Built first, and wrong: `chown` and `chmod` looked like a restore. Kubernetes does that at every start, and a power loss would then have ended a chain with two thirds deployed so |
| **An empty file named after a recent durable batch** | A copy adds files but removes none, so the name survives and is ahead of the log |

False evidence is safe, but can keep a chain halted. The chosen check fires only if batches are really missing. A file is
created after a write, at most once a second, and at each start and stop, with no sync. It misses a backup from the last
second before a kill, and a copy in place that also deletes extra files. Those count as silent rollbacks. Renaming one
file each second would sometimes make `cp` of a running home fail, so old files are deleted 64 at a time.

## A memory snapshot

A watcher on a timer loses the race with the first request, so the check runs before each output: one load from the
mapped vmclock page, and three clock readings without a system call. The vmgenid event needs a netlink socket and
arrives asynchronously, so it is not used. The vmclock path is tested with a file in place of the device.

A resumed machine corrects its wall clock forwards. The threshold is 2 s, above a leap second. Backward steps, and a step
that only reverses them, are ignored: otherwise one wrong time server would restart all replicas twice. The replica
restarts inside its process, which keeps the keys unlocked. Its nonce now comes from the kernel, because the state of
`math/rand` is part of the snapshot, and two resumed copies would have drawn the same one.
