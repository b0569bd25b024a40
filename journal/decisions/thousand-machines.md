# 1,000 validators on separate machines, with the mesh

## Questions

The relays made 0.17 blocks/s on 996 small machines. With the mesh, [virtual time](thousand-on-mesh.md) keeps 1.00 blocks/s with the busiest core at 63%, and
commits 7.6 s after a return, during which that core reaches 99%. [260 machines](mesh-on-separate-machines.md) confirmed the model's median, but some of them
lose half of their core, which the model lacks. One host cannot run 1,060 real nodes at this load. Only separate machines answer these:

1. Does `thousand-loaded.json` keep 0.98 blocks/s and every vote on one-core machines with 100 Mbit/s and 1,500-byte packets?
2. Does the chain halt when 350 validators stop, and resume within 10 s of their return?

At most 500 machines were available, so these questions stay open for one-core machines. The nearest layout keeps a core and 100 Mbit/s per node:
two outsiders share each two-core machine, and six of the operator's nodes each six-core one. A node can then borrow its neighbor's idle core and link.

## Method

One run of `thousand-loaded.json`, unchanged, at `c45edc73`, on 495 machines with the round trips of `thousand-internet.json`, 0.1% loss and 1,500-byte packets.
The three signers' four-core machines and the load's eight-core machine were uncapped. The scenario's power loss ends processes and closes their connections.
The machines were held for about 12 minutes, or 210 core-hours. The checker had all 495 histories, and passed the run.

## Answers

**1. Yes, in this layout.** The chain made 59 blocks in the 60 s window, with 3,021 tx/s. Every key signed every block, nothing was refused, and 40 submissions were unanswered.
A decision took 663 ms at the 99th percentile. The busiest node sent 1.7 MB a second, where a relay had sent 34.5 MB a block, and no node had over 39 peers.
The window's p99 from submission to commit is 32 s, because it ends as the halt begins and its last submissions wait that out.

**2. Yes.** All 710 remaining nodes reported the halt at one height. The first commit came 6.4 s after the return, and the fourth 13.6 s after it.
The chain then needed about 30 s to regain its pace, with 29 blocks in 45 s. The first of them carried the backlog, up to 19,182 transactions each, and took 2 to 3 s.
In that window clients had 28,951 refusals and 4,880 unanswered submissions.

Shares of the outsiders' 471 machines, from the kernel's counters:

| Window | Haltsafe's processes: median; busiest | Whole machine: median; 95th percentile; busiest | Stolen by the hypervisor: median; worst |
|---|---|---|---|
| Live, 5 to 65 s | 19; 39 | 43; 77; 91 | 8; 62 |
| Halted, 70 to 85 s | 9; 36 | 28; 69; 91 | 5; 62 |
| The return, 85 to 100 s | 32; 55 | 65; 90; 98 | 6; 60 |

Virtual time had predicted medians of 41, 31 and 64 to 68%. On one-core machines the slowest nodes would have less room than here.
