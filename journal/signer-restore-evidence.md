# Noticing a restore from local evidence

## A copy over the log

`cp -a backup/. data/` keeps inodes and birth times, so the replica called its record intact.

| Option | Result |
|---|---|
| Store the time in each batch, and compare it with the file's | A new log format. A pause between the two readings, or a lost last write, looks like a restore |
| Store the inactive file's change time | A power loss during compaction looks like a restore |
| **Change time later than modification time** | Catches copies that preserve times. No format change, so it works on old logs |
| **An empty file with a fixed old modification time** | Catches copies that do not |

False evidence is safe, but after a power loss everywhere it would keep the chain halted, so both chosen checks are
unaffected by crashes. A hard link also moves the change time, and the test network's snapshots make them, so a file with
several links is exempt. `chown` counts as a restore. Writing only the log files without their times still leaves no
evidence, like a block-device rollback.

## A memory snapshot

A watcher on a timer loses the race with the first request, so the check runs before each output: one load from the
mapped vmclock page, and three clock readings without a system call. The vmgenid event needs a netlink socket and
arrives asynchronously, so it is not used. The vmclock path is tested with a file in place of the device.

A resumed machine corrects its wall clock forwards. The threshold is 2 s, above a leap second. Backward steps, and a step
that only reverses them, are ignored: otherwise one wrong time server would restart all replicas twice. The replica
restarts inside its process, which keeps the keys unlocked. Its nonce now comes from the kernel, because the state of
`math/rand` is part of the snapshot, and two resumed copies would have drawn the same one.
