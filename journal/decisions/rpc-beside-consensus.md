# RPC load beside consensus

Each figure is one run of real processes on a busy host.

## A one-core validator missed blocks

**Problem.** 600 clients called `tx_status` once a second at a validator with one core, on a chain of seven with 2,000 transfers a second.
The RPC takes half of the threads but at least one, which was the only one. Each step of a vote then waits for Go's 10 ms time slice.

| Option | Blocks missed |
|---|---|
| One thread | 24 of 39 |
| **At least two threads**, so that the kernel preempts the RPC's worker | 0 of 38 |
| Let the worker rest for as long as it has worked | Not built: one long request would still delay every step |

A node now has that thread [only while it is busy](cpu-per-block.md#one-thread-and-cheaper-signatures).
The cost of the second thread on a core that consensus alone saturates is not measured. Under a cgroup quota, the RPC can still use up the quota.
Each `tx_status` also decodes and hashes its whole block, which is why 600 a second fill a core.

## Scans disconnected subscribers

**Problem.** Subscriptions and requests took turns one task at a time. With two clients scanning `block_results`, each of 40 subscribers waited
for a whole scan request per block. They fell 57 blocks behind, and all were disconnected.

| Option | Result |
|---|---|
| **Subscriptions keep the worker for up to 20 ms a turn** | At most one block behind |
| Strict priority for subscriptions | Not built: 500 costly subscriptions would time out requests (`TestRequestOvertakesDueSubscriptions`) |
| Separate workers | Not built: the RPC could take every thread |

## An idle node occupied a core

CometBFT's socket client creates a 20 ns timer and stops it on the next line. If it fires in between, it repeats until it is read or stopped, and
`Stop` ignores a client whose dial failed. After 50,000 failed dials the process started 3.3 million goroutines in 200 ms.
`DialApplication` now calls `OnStop` on such a client.
