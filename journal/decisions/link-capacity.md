# Emulating link capacity and TCP's window

## Problem

On one machine, 229d78f made a block a second at 3,000 transactions a second. On 200 machines in three continents with
100 Mbit/s each, it made one in 20 s. The [link emulation](fault-emulation.md) had delay and loss, but no bandwidth and no
congestion window, so every test said that the design was fine. It hid two causes: sixteen relays each uploaded 23 MB a
block, and their 75 KB shards exceeded a window that falls back after each idle period.

## Options

| Option | Verdict |
|---|---|
| A token bucket per process | Shows the first cause only. A 75 KB burst over a 200 ms round trip would take one round trip; Linux takes two, and over four at 1% loss. A design tuned on it would choose large chunks. |
| Kernel TCP, with a network namespace and a TUN device per process | Exact, but needs root, and passes every packet through a routing process: over 200,000 a second at full load. Used once, to calibrate. |
| A formula per write: round trips from size and window | Cannot express a queue that streams share, so one stream's burst would never delay or drop another's vote. Not built. |
| A packet-level model in each sender | Chosen. |

The model moves offsets, not bytes. Bytes wait in the send buffer and enter the loopback socket once the model has delivered
them in order. It costs 1.6 µs per 11 KB chunk. As before, wake-ups are what matters. Up to 12 packets arrive as one event,
and acknowledgements wake nobody unless some stream waits for one: they are handled later, at their own virtual time.

The downlink is the hard part, because hundreds of senders share it and the receiver must not run. It is one word of shared
memory, the time at which the queue drains.

| When a sender updates it | Result |
|---|---|
| At sending | A packet from Asia blocks the link 100 ms before it arrives. |
| At sending, in a calendar of 1 ms slots | Distant senders reserve first, so under overload only near ones lose packets. |
| At arrival | First in, first out. A second wake-up is needed only if the packet must wait. Chosen. |

The first two were rejected by that reasoning, and not built.

## Calibration

One burst a second over a 200 ms round trip, until a one-byte reply; p50 and p99 in ms. "Machines" is a short run between two
real hosts. "Kernel" is Linux 6.18 over a TUN device, with 25 connections and over 3,200 bursts per size.

| Burst | Machines | Model | Machines, 1% loss | Kernel, 1% loss | First model | Model |
|---|---|---|---|---|---|---|
| 6 KB | 202; 204 | 200; 201 | 202; 461 | 201; 821 | 200; 801 | 200; 801 |
| 14 KB | 203; 206 | 201; 201 | 203; 824 | 202; 828 | 401; 802 | 201; 801 |
| 40 KB | 403; 407 | 401; 403 | 607; 1,273 | 603; 1,228 | 604; 1,404 | 604; 1,402 |
| 75 KB | 403; 405 | 401; 404 | 867; 1,813 | 861; 1,843 | 1,006; 2,205 | 1,005; 2,207 |

No constant was fitted; all are Linux's. The first model missed two cells. The kernel run showed that one, 461, was a small
sample. The other was ours. Our first guess, that packets before a hole deserve their own acknowledgement, changed no median.
The cause was that a single acknowledgement for a whole flight ended the "window is in use" period at once, so the window grew
half as fast after a loss. Large bursts under heavy loss remain up to 20% slower than Linux.

Left out: HyStart, delayed and lost acknowledgements, their bandwidth, and spurious retransmissions. A real one-way cut soon
stalls both directions of a stream. Ours does not, because an asymmetric link is the harder case for the protocols above it.

## Result

With production code unchanged (85867cb), `jisoo-internet.json` made 0.03 blocks a second, against 0.05 on real machines
without its faults. In that run the model took 4% of an ordinary node's CPU time, and 16% of a saturated relay's.

## The load hid latency too

The load spaced its requests to each node by up to 260 ms to save CPU, and one refusal held back every sender at that node.
Both hid the mempool's own delays. It now submits at once, with one request in flight per sender. A transfer that never
commits counts with its age at the end; before, a collapsed chain reported the latency of the few that got through.

One change came after that baseline, with the code that it needs: a sender leaves a node at once when the node says that it is
unavailable. Every other refusal is still retried at the same node, now with a back-off. The collapsed run had made 3.4 million
retries.
