# The promise check on release 0.4.0

## Problem

After [the check on the mesh](promise-check-on-mesh.md), resends, requests for overdue batches, the wait for precommits, reachability, catch-up,
signature checks and the thread count all changed. A model that wrote none of them listed the promises again, extended the checker, and repeated the check.
It also judged [one alarm](resends.md#results) that the author of the resends had read as the stated limit.

## Method

The layout, the clients and the two applications are those of the earlier check: 8 to 16 real nodes and 12 signer replicas on one machine, each in its own network namespace.
Up to three runs shared six cores at the lowest priority, on a host with a load average of 50 to 250. So no time below is a benchmark.

These promises had no check, or a weak one.

| Promise | Earlier check | Added |
|---|---|---|
| No key signs two messages for one slot | Precommits in commits, and evidence | Every proposal and vote in the signers' audit records |
| A key is in every commit through a failover | No three consecutive misses | No miss in a recorded commit, while one of its nodes and a majority of replicas have run for 12 s. Also after it has lapsed |
| One surviving copy gets a transaction committed | No fault left only one | Origins lose their disks in a halt, and all other nodes but one lose power |
| A holder resends within 22 blocks | A loss was excused only within 12 blocks of the acceptance | A transaction waits for at most 30 consecutive blocks without a fault, whether it then commits or is lost |
| An invalid signature never executes | None | Transfers with one changed bit, between valid ones of the same key |

Some runs had 60 or 70 ms of round trip between sites and packet loss, since a node requests single batches only from 50 ms on. Some gave each node one processor.

A loss is within the limit if every origin lost its disk and every node crashed. It is also if the origin lost its disk and a validator's node in another site crashed,
both within 0.6 s of the acceptance: only the origin and a lane's owner need to have the transaction then. A client cannot see which node that owner was.

The checker reported each of 28 planted violations.

Not checked: the signer's refusals and halt thresholds beyond `signer status`, a power loss at a replica, CometBFT chains, lying nodes, and expiry after 600 blocks.

## Results on the final code

The build was **cd36e75b**. Eight runs with the new seeds 201 to 208 had 61 episodes of faults, 1,429 blocks and 643,338 transactions. **They found no loss or wrong answer against a promise.**

| Seed | Application | Keys per node | Faults |
|---|---|---|---|
| 201 | Built-in | 15, on one processor | Failovers, also after a lapse |
| 202 | External | 1 | One surviving holder, lost origins, power loss everywhere, restarts in a halt |
| 203 | Built-in | 60 | Mixed, with 70 ms between sites, packet loss and twice the rate |
| 204 | External | 60 | Mixed, with 60 ms between sites and packet loss |
| 205 | Built-in | 1, on one processor | Mixed, with changes of power and jailing |
| 206 | External | 30, on one processor | Mixed |
| 207 | External | 1 | Failovers, also after a lapse; faults of one node; rolling restarts |
| 208 | Built-in | 60 | Mixed, with one validator down throughout |

| Promise | Checks | Violations |
|---|---|---|
| One released message per slot; one precommit per slot in commits; no evidence | 237,496; 418,592; 1,437 | 0 |
| No fork | 89,727 | 0 |
| No commit in an outage | 32 outages | 0 |
| Nodes report a halt, a live chain and missing validators truly | 85,186 | 0 |
| Commits resume within 30 s | 56 periods | 0. The longest gap was 6.8 s |
| Every node and key recovers within 30 s | 61 | 0. The longest took 6.7 s |
| A key is in every commit: without a fault; in a failover; in one after a lapse | 28,540; 10,016; 1,254 | 0 |
| A live migration misses no block | 4 | 0 |
| An accepted transaction commits, and waits for at most 30 blocks without a fault | 524,203 | 0. The longest wait was 25 blocks |
| Nothing executes twice | 643,338 | 0 |
| A refused transaction never commits | 227,344 | 0 |
| An invalid signature is never accepted | 4,896 | 0 |
| The order of the accepting node; no failure for a position in a block | 30,564; 311,781 | 0 |
| Balances, nonces, stake and supply follow from the blocks | 96,090 | 0 |
| Outcomes are true; no answer is stale or goes back | 106,337; 181,926 | 0 |
| Subscriptions have no gap | 74,482 | 0 |
| `signer status` is true, and not ready in a halt | 80,083 | 0. Two reports raised alarms, 1.6 and 2.1 s after a real loss of the majority |
| No exit, panic or hang at a stop | 562 starts | 0 |

272 more transactions were lost within the stated limit, counting only the first of a sender's sequence. 52 of them were accepted under 0.6 s before the crashes.

## Earlier runs

Twelve runs with nine seeds used e1a8b077 or cad3a052. They had no loss against a promise either.

- `signer status` was ready in a halt six times, each after nodes had restarted. 19ed8f80 fixed that meanwhile, and no later run showed it.
- One repetition of seed 102 exceeded the 30 blocks: five transactions waited for 31, behind a follower's only copy. A successor was still pending when that shortened run ended.

## Wrong guesses

Each of these alarms was an error of the checker, which was corrected after the run. The records were then checked again.

- It took every surviving node for a holder. Six transactions of seeds 102 and 108 were accepted at most 0.2 s before their origin and validators in other sites were killed.
  Transactions from just before them committed. The manual now says how few copies there are at first.
- In seed 204 it expected 60 keys to sign on the minority's side of a partition, since it chose the side with the most keys instead of the most power.
- In seed 208 it counted the validator that was down throughout as a holder that never crashed, for 50 losses.

## The alarm about 137 transactions

**It is no loss against a promise.** The [mempool reference](../../docs/reference/mempool.md) allows a loss if the origin loses its disk and every other holder crashes *before the commit*,
and sets no deadline for that commit. The 12 blocks were the checker's own bound, from before holders resent. The original record was not kept, so this
rests on its description, and on two runs with its seed and its kinds of faults. They had no such alarm, but 6,763 and 25,488 transactions waited for over 12 blocks.

The long wait is real, and widens the window for such a loss. The application logged how many transactions it had checked at each proposal, and clients sampled each pool's size.
With an external application, these causes add up:

| Cause | Observed |
|---|---|
| After all nodes restart, no lane is open for some seconds, and a block ends before the proposer's own first transaction | 2 to 4 empty blocks, mostly after one check each |
| A block takes only what the proposer has rechecked | With over 20,000 pending, proposers that held them all took 600 to 1,500, which was what they had checked |
| A proposer that restarted in the halt lacks the earlier backlog, and nobody resends it | Three proposers each lacked about 12,000 transactions or more for 18 blocks. By the code, a node resends only after it has rechecked its whole pool, which each block restarts |
| A holder's timeout starts again with its process | A follower's only copy committed 30 blocks after its second orderly restart. Three restarts, 16, 7 and 7 blocks apart, kept another from any resend |
| A chain that is behind its schedule commits faster | 11 blocks took 7.4 s |

The author had named the second. None was changed: each delays a commit, and a fix would touch the order of checks that keeps sequences valid.

## Changed tests

The same model compared the changed tests of lanes, recipes, consensus, the pool and catch-up with their versions at 437ddc4a. None is weaker without cause.

| Test | Judgment |
|---|---|
| `TestThinNodeOpensOnlyTheLastLane`, 18 to 21 s | The pause takes 17 s without a full link, and 18 or 19 s with it, over eight seeds. With a threshold that is two blocks higher, `TestNodeThatIsBehindFollowsNoLane` fails |
| `TestUndeliveredTransactionDelaysOthersForABoundedTime` | Its replacement has the same bound, and also requires the predecessor. It fails if no block carries that |
| `TestRestartedOriginKeepsATransactionWhosePredecessorIsLate` | Its replacement waits for 598 blocks instead of 100. It fails with the former limit of 120 |
| `TestSilenceTimeoutFollowsSlowProposals` | It now counts the 500 ms before the timeout starts. It still fails if the timeout does not adapt, or stops at 2 s |
| Three tests of `Congestion`, `RoleOverride` and `BodyAnnounced` | Only the deleted gossip sent those events |
| `TestBudgetFollowsSpareLoad`, changed later | It measures the same rates with the same tolerance after the new ramp of 60 s, and fails under three changes of the rate's rule |
| `ready_after_node_restart.py` and `newTwoSiteCluster`, changed later | The script keeps its check, and must now pass. The fixture only gains a field |
| The wait for an absent validator, and for a withheld proposal | They follow documented changes, and still require exact times |
