# Starting a node

## The genesis file

Every start parsed and hashed the whole genesis file, although only `InitChain` needs its `app_state`.

| Option | Verdict |
|---|---|
| A separate file for `app_state` | Not built. Users would copy two files, and `/genesis.json` serves one |
| Skip `app_state` while parsing | Not built. It still reads 27 MB, and no longer notices a replaced file |
| **A summary in the data directory, valid for one size and modification time** | Chosen. A missing or damaged summary costs one full parse |

Time from the start of the process to `node started`, for one validator at height 110. Five alternating runs of 10190cf and e7b531b, on a busy 32-core machine:

| Accounts | File | Before | After | Peak memory, before; after |
|---|---|---|---|---|
| 1,000 | 28 kB | 85 to 137 ms | 77 to 114 ms | 32 to 35; 33 to 34 MiB |
| 1,000,000 | 27 MB | 1,147 to 1,388 ms | 356 to 458 ms | 214; 88 MiB |

Loading the summary takes 43 to 54 µs from 1,000 to 10,000,000 accounts (`BenchmarkLoadGenesisAtRestart`). The rest of a start still
grows with the application's state. A first start now hashes the genesis twice, and writes a checkpoint, so that no restart needs all of it ([resume-after-halt.md](resume-after-halt.md)).

## The systemd units

The test machine runs no systemd, so the units have never been started. `systemd-analyze verify` (252) accepts both. We ran a signer and a node under
`strace` for 14 s, as an unprivileged user with no capabilities. They made 59 and 65 distinct system calls, all inside `@system-service`, opened only IP
sockets, mapped nothing writable and executable, and opened no file for writing outside their homes. The node's unit then got the signer's filters.

## Child processes under the race detector

`go test -race` does not instrument the binary that the tests build. This does:

```sh
GOFLAGS=-race GORACE=log_path=/tmp/race go test -tags integration -p 1 ./test/signer ./test/catchup ./test/staking
```

On e7b531b all three passed and wrote no report, in 313 s on six cores. That is too slow to add to every run.
