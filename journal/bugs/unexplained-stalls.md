# Stalls without a known cause

**Found by.** Earlier runs, and a model that wrote none of the code, testing consensus and networking.

| Report | New attempt | Result |
|---|---|---|
| Blocks of 16 MiB on 20 Mbit/s gave gaps of 35 to 41 s | 10 validators, a backlog of transfers, and a halt or a sudden throttle; one run each | Longest gaps of 16 and 11 s |
| One height took seven rounds after a cut healed, on real machines | 24 validators on one host, four heals | Longest height of 1.3 s. Not repeated at 200 validators |
| Generated seed 4126 had a gap of 18.1 s | One run | 2.8 s |
| 70 keys that migrate in a halt resumed after 26 to 28 s | `many-keys-migration-faults.json`, with its 154 processes on five shared cores | Open, see below |

**Still open.** One run of four passed. After the power loss of all signers, commits resumed after 11 and 25 s, and twice not within the remaining 38 s. One run
of the code before the latest changes to gossip did not resume either. In the slower successful run, the signers' TLS handshakes were still failing after 25 s, which
points to the host. The logs of the failures were not kept, so a stall in the protocol is not excluded.
