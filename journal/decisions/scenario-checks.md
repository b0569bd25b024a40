# Lying nodes, and checks that could not fail

## Problem

At 229d78f every scenario passed, while a patched node and an independent client showed forks, stale balances and failures
that later succeeded. The scenarios had only honest nodes, and asked them nothing but their final balances. A run on several
hosts even passed without some hosts' histories.

## Where a node misbehaves

| Option | Verdict |
|---|---|
| A proxy that edits traffic | Links are mutual TLS, and it cannot change what a node signs. Not built. |
| Extra peers beside an honest node | The first equivocator. It cannot withhold, since the honest node still forwards, and it depended on the topology. Removed. |
| One hook on encoded messages | The adversary would decode three wire formats, all of which were being replaced. Not built. |
| A build tag or an environment variable | The tested binary would not be the shipped one, or `node start` could reach it. |
| Hooks named for what they change, passed as an argument | Chosen. `node start` passes none. |

A hook can stop working without any test failing: a scenario with an idle adversary passes. So every action is counted, and
each behavior's test requires a positive count. A count of zero does not fail the run itself, because a valid file may never
give a behavior an occasion. Hooks are installed only in the nodes that the timeline names, so benchmarks do not pay for them.

The old equivocator was idle in just that way. It acted on each new block, so in a halt it sent nothing. It now runs on a timer.

Our first `false_reachability` scenario failed, and the scenario was wrong. Peers disconnect a liar, and with another 20% down
the quorum needed it. No protocol promises progress then. That run had also missed its purpose: the trigger fired on a late
precommit of the previous height, so no commit was waiting during the halt. The replacement holds a round-0 commit for 22 s.

## Checks

**Failures that apply later.** Reading result codes from blocks is cheap and complete, but trusts the product's own list of
which codes are final. Sending everything through `broadcast_tx_commit` is independent, but holds 3,000 connections open. The
load does the first for all transfers and the second for ten a second. A node patched to report every failure as final
failed `reorder-transactions.json` at height 5.

**Answers that go back.** Each host queries its own nodes, one request at a time, so the order needs no clock. Status heights
are not checked: a restored node must report its true, lower height. On their first run, against a node that still judged
freshness by block time, this check failed `stale-read.json` (height 25, then 13) and `recovered` failed
`fast-clock-start.json`.

**Missing histories.** Comparing commits with recorded precommits finds a lost signer, but not a lost prevote, a host that only
followed, or the load's host, without which the checker judged safety alone and passed. The run record now lists the hosts,
and each host records its start and a final count of its records.

## A thousand histories in 64 MiB

Measured on one outsider over 62 blocks, compressed:

| File | Bytes per block |
|---|---|
| As recorded | 375, and a commit bitmap of up to 125 at 1,000 validators |
| Without signature values and bitmaps, with short times, grouped by type | 200, with its answers |

A binary format that kept the signatures would need 128 bytes a block for them and 64 for the block ID before anything else,
which at 1,060 hosts and 170 blocks leaves too little for the load's 14 MB. The checks compare signed bytes and never read the
values, so `--compact` drops those. The price is that such a history is no evidence for a third party.

## Generated scenarios

The new recovery thresholds wait in cases that used to resume, so "more than two thirds are running" no longer implies a live
window. The generator could call the signer's own threshold function, but then both would share any mistake; it restates the
formula instead, and assumes that every signer has restarted. Where that fails, the absent validators return. One episode
asserts the wait itself: a quorum returns from a cold start below the threshold, and must stay halted.

Five scenarios kept from earlier sweeps failed under the new thresholds, each by such a wait. In four, an operator of 44 to 56%
restarted a whole cluster during a migration, with at most 75% online. In the fifth, 31% were wiped with 69% online. They now
assert 15 s of refusal, return the absent validators, and expect full recovery. Of the first 22 new seeds, two found a real dead
end: a migration that began in a halt never finished, because a retirement's signature did not survive a JSON round trip.
