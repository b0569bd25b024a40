# The cost of a wake-up

## Problem

The block path alone cost about 20 ms of CPU per node and block, for 45 messages and 1.2 MB. Copying, encrypting and hashing
those bytes explains about 4 ms. `perf` over all 260 processes of `experiments/dissemination -design erasure` showed where the rest
went: 19% in the Go scheduler and 13% in `runtime.sysmon`.

When a Go process is idle, its monitor thread sleeps. The first ordinary system call wakes it, and it then polls every 20 µs until
the process is idle again. A node that handles one small message at a time pays for that on every message.

## Options

One run each, in a row, on the shared 32-core machine:

| Variant | CPU per node and block, ms |
|---|---|
| Package `net`, `GOMAXPROCS=2` | 21.9 |
| `RawSyscall` for socket reads and writes | 17.2 |
| `GOMAXPROCS=1` | 19.8 |
| Both | 15.3 |

A socket of package `net` is non-blocking, so its calls need no monitor. `internal/platform/rawsocket` issues them raw and still
waits through the runtime's poller. It passes `nettest.TestConn`. `GOMAXPROCS` stayed at 2, since a node with one processor cannot
answer a vote while it verifies a block.

## Wrong guesses

- **BBR's pacing timers on loopback.** With CUBIC set per socket: 19.9 ms against 18.4, so no gain.
- **The first profile blamed nothing of this.** A quarter of all CPU was the kernel zeroing pages, because the run used `GOGC=400`
  and was measured while the heaps still grew. First touches are expensive in this virtual machine. The experiment now warms up
  for six heights with the default setting, and block assembly reuses its parity buffer.

Designed in from the start, and not measured alone: TLS records of one batch leave in one system call, handlers run on the
read goroutine, one timer per process checks all links, and repair timers are stopped while nothing waits.

## With cores to spare

Raw socket calls might only have served 400 processes on one host. We ran 8 validators at 300 tx/s on 32 cores, with and without them, side by side. CPU per node and
block was 94, 84 and 100 ms against 101, 90 and 108. They save 7% there too, and stay. This includes the link emulation, and was not repeated on separate machines.
