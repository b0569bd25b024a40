# The mesh's topology: at most 40 peers

## Problem

A [relay](topology.md) has a connection to every node, and all data passes through 16 to 64 of them. Lanes need a graph of bounded degree
that forms from one seed, keeps validators connected among any number of nodes without stake, and is whole again well within the
5 to 10 s in which a chain must resume. `p2p.Options.IsMesh` selects it. It is off, because gossip and the mempool still need relays.

## Design

[overlay.Selector](../../internal/p2p/overlay/selector.go) is a pure state machine, and [mesh.go](../../internal/p2p/mesh.go) does its I/O.

| Question | Rule | Rejected |
|---|---|---|
| Whom to dial | 12 slots: six by stake, six uniform, half of each within 30 ms. A stake counts up to twice the mean, or twice the dialer's own | Uncapped stake, not built: in `peak.json` the 20 largest validators would draw 57% of those dials, with 8% of the slots |
| Finding near nodes | Time the TCP handshake, and close before TLS if it is slow. A slot takes any node after 12 distant ones | Coordinates or region labels, not built: a peer can lie about them |
| Whom to accept | 25, of which at most 22 have stake. Stake evicts a node without. A dialer that would be among the 11 heaviest evicts a random lighter one. One other dialer enters every 5 s | 14 slots for each kind of draw, not built: the dialer would state its own kind |
| Followers among free keys | The /24 or /48 with the most inbound peers loses one | |
| Eclipse | A validator draws ten slots from validators only, or six while it has under three peers. A full address book evicts nodes without stake first | |
| Joining | A full node answers the handshake with 48 addresses, and closes. It lists only nodes that it has met within a minute | Addresses ahead of TLS, not built. It would need a second wire format, to save part of 4 s once per chain |
| Healing | Three spare slots keep dialing failed addresses. After about 8 s, such a peer replaces a random one | Detecting the partition, not built: it would depend on consensus |
| One validator, many nodes | The first three in a node's table divide its power, and others have none | |

Persistent peers, and eight validator nodes behind a sentry, are outside the 40. `p2p.max_peers` has no effect. A node also replaces one
peer every ten minutes, and dials a seed at an interval of a second per known address.

### Credentials

A [credential](../../internal/p2p/p2ppb/p2p.proto) is a list of grants. A grant is today's endorsement (192 bytes), then 96 bytes for each
further key that has signed the same signer credential, and for a sentry the node's appointment (96 bytes). No key signs anything new.
60 keys take 5.9 KB and 61 signature checks, where 60 endorsements take 11.5 KB and 120. The limit of 12 KiB keeps a hello in one frame,
so a node with thousands of keys proves its 126 heaviest. That is a lower bound, and it decides only rank: a node owns one lane at most, and its own power counts every key. Proving 2,000 would cost each peer 192 KB and about 75 ms at each connection and change (calculated), and was not built. An address that is passed on
proves one key.

## Measurements

Virtual time, small-machine costs, the layouts of `peak.json` and `thousand-internet.json`, and one seed. The hosts are real, and send only
100 bytes per peer every 2 s, so their cores are otherwise idle. Each phase lasts 30 s.

    scripts/virtual-go.sh test ./internal/p2p -run '^$' -bench MeshTopology -benchtime 1x

*Ready* means connected, with at least six peers at every node. Each cell has the worse of two runs, at 260 and at 1,060 nodes.
One of the runs at 1,060 preceded the first two fixes under "What failed".

| Phase | Ready, s | Links closed | CPU of the median node, ms | Of the busiest but the seed, ms |
|---|---|---|---|---|
| Cold start | 2.1; 5.1 | 339; 310 | 302; 302 | 1,040; 857 |
| Steady | | 0; 0 | 151; 159 | 331; 342 |
| 35% of the validators lose power | 0.1; 4.6 | 825; 3,047 | 160; 165 | 404; 470 |
| They return at once | 0.7; 0.7 | 1,362; 5,342 | 267; 283 | 712; 761 |
| America and Asia are cut off | | 752; 3,123 | 173; 181 | 401; 401 |
| The partition ends | 0.3; 0.3 | 1,127; 4,256 | 215; 211 | 436; 458 |
| The next 30 s | | 464; 684 | 172; 160 | 342; 385 |
| All return with their address books | 0.7; 0.5 | 492; 3,153 | 301; 339 | 625; 608 |

The seed bounds the cold start: it uses 1.2 s and 4.4 s of CPU, about 4 ms per node. At the end of every phase a node had 12 to 37 peers, with a
median of 23 to 26, and at least five within 30 ms. The diameter was 3 and 4. The network has about 3,000 and 12,000 links, so a large
return or a healed partition replaces 40 to 55% of them within a minute. That churn was not measured under load here. The selector's own
time is not charged; a profile of the host shows about 0.1 ms per node and second.

Each rule alone, in the seeded tests of the selector (two seeds):

| Without | Result | With it |
|---|---|---|
| Spare slots' retries | No link between two halves of 80 nodes, 3 s after a partition | Over 81 |
| Near slots | The worst node has 3 or 4 peers in its region | At least 6 |
| Draws by stake | One of the 8 largest validators has one link to the other 7 | At least 2, with a median of at least 4 |
| The limit on slots for any node | 29 validators hold 135 or 146 links that they dialed to 151 other nodes | Under 116; the worst seen was 92 |

## What failed

1. **Dead addresses held near slots** for the 2 s of a connect timeout. With a third of the nodes undialable, one had 9 peers after 10 s. A probe now
   ends after 500 ms.
2. **A validator's surplus nodes stayed at two peers.** They dialed as validators, and were admitted as followers. Hence the exception under three peers.
3. **A sentry learned before its validator had connected stayed without stake,** since its record had not changed. Found by reading.
4. **Measuring the uplink under a steady load** (8cebc1eb, reverted). The estimator needs a burst, so `GetUplinkRate` stays at 92 Mbit/s on a
   slower link. We pinged two near peers twice a second, and took the bytes between two queued pings over the time between their arrivals. It noticed
   saturation within 1.5 to 2.5 s, and never reported it for a busy core or a free link. But written bytes wait in each socket, so it read up to 54 Mbit/s on
   a link of 30, and 10 to 37 when it kept the minimum. With two regions at 30 Mbit/s and 10,000 tx/s, the first variant gave a p99 at all nodes of 1.15
   and 1.03 s in two windows, against 1.25 and 0.96 without it (one run each). Bytes that peers have acknowledged would be the right input.
5. **The transport has little to save.** On loopback and a busy host, `BenchmarkSingleMessage` takes 14, 20 and 65 µs of CPU for both ends of a
   message of 200 bytes, 4 KiB and 32 KiB. System calls are 41% of that, AES 19% and allocation with collection 13%. We changed nothing: only fewer writes help.

## The uplink under a steady load

A report of about 30 bytes joins a write every 400 ms. It returns the one-way delay and the rate at which the peer has received, so it counts no byte that waits
in a socket, and costs no packet. While three quarters of the links show a queue of 40 ms, the estimate is 95% of their sum. At 100%, a standing queue
was slowly taken for clock drift. [Lanes](lanes.md#limits-from-measured-time) has the results; the estimate's gain was not measured alone.

## Open

- A silent peer keeps its slot for about 6 s. The protocols stop using it sooner.
- Eight validators can still make a node without keys their sentry, unless heavier ones do. An appointment never expires.
- Groups that have formed apart, and know only each other's seeds, are joined through those seeds at first. They mix by one link per node in ten minutes.
- Dialable nodes have 22 inbound slots for a demand of 12 per node, so over about 45% of undialable validators get fewer peers.

## Deleting the relays

In `internal/p2p`, delete `relay.go`, `relayset.go`, `dialer.go`, `addressbook.go`, `exchange.go`, `ranking.go` and `neighbors.go`, the announcements of `sentry.go`
and the routes of `peers.go`. Keep `SetValidators`, the nearest peers, `getDistance` and the rate of list requests. The `topology` interface can then go too.
