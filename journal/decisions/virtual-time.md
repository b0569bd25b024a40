# The full network in virtual time

## Problem

200 validators saturate a 32-core machine, so one experiment runs at a time, and its result is partly the host's. Small networks mislead: a
prototype that kept pace with 32 validators collapsed with 200. The simulator models gossip and sockets, which are what limits speed.

## Decision

Run the real code in one `testing/synctest` bubble, with the existing link model and a table of CPU costs
([manual](../../docs/testing/virtual-time.md)). Stock `synctest` does not suffice: a wait for a mutex stops its clock, and the holder may be
waiting for virtual CPU time.

A prototype patched five runtime files, and kept its caches out of a release only through a constant. Now a script inserts six lines into
four files, huge pages are requested from outside the runtime, and a build tag excludes the model and the caches. The link to the runtime is
`go:linkname`, so `go vet` and the linter need no overlay.

## Agreement with real runs

These are the prototype's figures, one run each. The small machine's costs are the best of three settings.

| Offered tx/s | 260 real machines, an older commit: blocks/s; tx/s; decision p50, ms | Virtual, `--machine small` |
|---|---|---|
| 3,000 | 1.00; 3,001; 614 | 1.00; 3,022; 592 |
| 4,000 | 0.90; 3,833; 718 | 1.00; 3,942; 682 |
| 5,000 | 0.85; 4,191; 716 | 0.92; 3,927; 778 |
| 8,000 | 0.80; 4,206; 684 | 0.75; 3,978; 789 |

Without fitting, 20 nodes at 20 Mbit/s decided in 365 and 566 ms as real processes, and in 356 and 545 ms in virtual time.

## The known failures of 0.3.0

One run each, in virtual time.

| Run | Result |
|---|---|
| `jisoo-internet.json`, server | Only the window from 230 s fails: 0.68 blocks/s, and a transfer p99 of 12.2 s |
| Its network without faults, 8,000 tx/s offered, small | 2,635 tx/s at 0.65 blocks/s from 8 to 28 s. The busiest core is at 87 to 107%, mostly for packets. That is well below the real ceiling of 4,200: two failed rounds took 8.6 s of this short window |
| `pace/thousand-internet.json` without faults, small | 0.33 blocks/s. The median core is at 19 to 25%, and the busiest at 88 to 108%, with up to 8,720 packets/s |

## Cost on four cores

| Before the changes below | 260 nodes | 1,060 nodes |
|---|---|---|
| Wall seconds per virtual second, at 3,000 tx/s | 2.1 to 2.7; up to 7 during faults, with other work on the same cores | 12 to 14 |
| Start-up | 30 to 60 s | 11 minutes |
| Peak memory, GiB | 11.3, and over 6.9 of tmpfs in `jisoo-internet.json` | 35, the limit that was set, and 4 of tmpfs |

The host's profile is flat. At 260 nodes, executing blocks takes 13%, the state tree 5% of that total, and TLS handshakes 4%. At 1,060 the
collector takes 28%, and the bubble's single timer heap 3.6%, on one thread. Sharing execution between nodes and sharding the timers were
not tried.

These changes were measured only together:

- Nodes share chunks and decoded blocks. Their copies were 3.8 of 27 GiB of live heap at 1,060 nodes. TLS read buffers, at 2.7 GiB, are next.
- Nodes of which a scenario takes a snapshot share file content too. Their blocks were on tmpfs.
- Link rates apply only once the network is ready. With them, 1,060 nodes needed 68 virtual seconds to start.
- The heap is reserved in blocks of 256 MiB. One allocation of the whole limit sometimes made all 18 GiB resident at the start.

Afterwards, 1,060 nodes were ready in 12 virtual seconds and 295 wall seconds, with builds on the same cores. That misses the goal of 3
minutes. At 300 tx/s they needed 11 wall seconds per virtual second and 28.2 GiB, without tmpfs. Neither 3,000 tx/s nor 260 nodes was
measured again.

## The operator's keys at 1,060 nodes

In the prototype's run they missed every block, and the guess was the signers' cap of 100 Mbit/s. Two runs of 15 s did not reproduce it: the
keys signed every block under that cap. In steady state a replica receives only 10 Mbit/s, so the guess is wrong there.

The cap does matter while keys become unfenced. Uncapped, a replica received 126 Mbit/s over 5 s of the start. Capped, one replica received
nothing from another for 3.5 s, and the network was ready 49 s after its first block. A backlog of proofs after a start or a halt is therefore the
likely cause, but it is unconfirmed: the halt of `pace/thousand-internet.json` was not run.
