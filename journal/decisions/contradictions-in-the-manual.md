# 23 contradictions in the manual of 0.4.0

## Problem

A model that wrote none of the product listed the promises of 0.4.0, and found 23 places where the manual promised less than the product's goals, or where two pages disagreed.
Another model read each against the manual and the code of 0.5.0. It ran no fault for this. No promise was weakened: where the product falls short, the case is a listed bug or limit.

## Outcomes

| | Contradiction | Outcome |
|---|---|---|
| C1 | The README's first promise had no exception, and the fault model had several | Each promise links its limits and bugs. [Resets by earlier releases](pins-of-earlier-releases.md) are refused, and [windows](round-windows.md) separate clones |
| C2 | On a CometBFT chain, fewer promises apply, and lost logs halt it | A [limit](../limits/stock-lost-vote.md). The README names both |
| C3 | Blocks commit into an outage, and some nodes refuse instead of showing a halt | [One block in flight](../limits/block-in-flight.md) and [the refusal](../limits/halt-states.md) are limits, which the README links. The later commits are open bugs |
| C4 | The promise to resume had no exception | It links [the thresholds](../limits/resumption-threshold.md), the halts that need an operator, and the open bugs, which have their own section |
| C5 | 1,000 validators resumed after 32.5 s, and a saturated host after over 38 | The first took 7.2 s [on the mesh](where-the-time-goes.md). The second moved from the capacity limits to the known issues |
| C6 | The pace through faults was 0.57 to 0.92 blocks a second, and no test checks it | The mesh keeps it on one host. The README gives the worse run on separate machines, 0.84. The page of guarantees still says that no test checks speed |
| C7 | Two data centers need a third site | By design, and added to the README's limits |
| C8 | The loss of a site cost 2.5% of the blocks, one block, or nothing | The runbook promises every block, and links the open bugs. The architecture says why nothing takes over |
| C9 | A halt needs over a third, or a third | A third or more, on every page: a quorum is strictly over two thirds |
| C10 | The README's order of transactions had no exceptions | It names the lost disk, which is an open bug, and links the full list |
| C11 | `data/` could be deleted, although it held accepted transactions | [A second disk](backups.md) has them, and [damage](../bugs/damaged-length-hides-log.md) loses one frame. The configuration page says that a deletion loses one copy |
| C12 | There is no downgrade, but 0.3.0 opens a home of 0.4.0 | Both refuse a home of 0.5.0. The warning had been deleted, although the guide sends 0.3.0 through 0.4.0, so it is back there and in the changelog |
| C13 | A live migration misses no block, but did on a saturated host | The promise stays, and links that capacity limit. The other misses are open bugs |
| C14 | A rolling upgrade misses no block, but did with 10,000 keys | That needs peers on 0.3.0, and the guide says so. The promise is for 0.4.0 |
| C15 | Peers of an earlier release, which cannot connect | The sentence went with [the relays](mesh-switch.md) |
| C16 | A replica needs 200 MiB, or up to 780 | The set-up gives both, and the disk space. The excess is a capacity limit with two expected failures |
| C17 | 10,000 keys are allowed, but as CometBFT keys stayed fenced | [Fixed](../bugs/many-stock-keys-stay-fenced.md). The time that they need, and that only 70 ran with their chains, is a capacity limit |
| C18 | Many keys on a node needed a build that was not for production | There is one build |
| C19 | The audit record has every vote, but an export could omit a gap | [Fixed](../bugs/audit-export-omits-entries.md). Its first sentence names the gaps, and the loss in a crash is an open bug |
| C20 | The status claims only what it has evidence for, but showed a silent key as signing | [Narrowed](../bugs/check-stop-beside-slow-process.md) to three intervals and 10 s, which the page states. The false report of a halt is an open bug |
| C21 | A stopped CometBFT key misses blocks with no critical alert | The product falls short, so it is a known issue, with nodes that never return from a planned halt |
| C22 | Timeouts grow threefold, and by a minute, but commits resume in 30 s | They are two terms. A halt resets the second (`consensus/lateness.go`), and the first does not grow in one. Applications that hang are an open bug |
| C23 | The README and the page of figures dated and rounded them differently | The README repeats that page's figures, and says that Horcrux ran on another machine |

## Other changes

- **Three "limits that cannot be removed" had no such argument,** and became known issues: a handover without its claim, hung proposers, and empty nodes that meet only each other.
- **Open bugs that only the journal or a design page had** got rows: late validators, a lane for proposers alone, false vetoes, unwanted appointments as a sentry, a quorum on thin links, a late report of a halt,
  RPC under a CPU quota, a wrong pin beside an imported key, the votes that a CometBFT key's move does not carry, and the unauthenticated privval node.
- **The known issues were grouped by component, and the README by rank,** so nobody could compare them. Both are by rank, and a column says whom a row affects.
- **The guide for auditors** named three packages. `replication`, `wal`, `server` and the export in `admin` can cause a double signature too, and the mutation test does not cover them.
- **The tuning constants of the rate limit, the slowdown and the fetch of blocks** left the manual. The code has them, beside their reasons.
- **Dates of figures that left the manual:** the signer's latency is from `19ed8f80` and `67a8fa63`, and 260 virtual nodes at 10,000 tx/s from `cd36e75b`, all parts of `d86e8353`. The other run of 260 precedes shared batches.
  A million simulator seeds passed on `0907089`, in about 55 core-hours. On 0.3.0, `migration-600.json` started in 154 s, and its worst key signed 93%.
