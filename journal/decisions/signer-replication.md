# Replicating the signer without a leader

## Problem

A key must sign once per slot through crashes, restores and clones, and a failover must cost no block. Each rule below exists because
a schedule breaks the design without it. `internal/signer/replication/counterexamples_test.go` runs them. A and B hold the key, and W
is the witness.

| # | Simpler design | Schedule | Rule |
|---|---|---|---|
| 1 | A mark without a lock | Over 1/3 that precommitted X fail over to standbys that never saw it, and prevote Y | The record holds the lock, and every replica applies the lock rule |
| 2 | Trust the disk at start | A and W sign. W is restored. B and W sign something else | Every start is fenced |
| 3 | Merge only durable records | B's write is in flight and W has acknowledged. W is restored and merges without it | Merge writes in flight, and drop the old incarnation's acknowledgements |
| 4 | The merge adopts messages | A holds precommit X and B a later prevote Y. W acknowledges both as repeats | The merge closes slots |
| 5 | Unordered incarnations | Two clones of A register at B and W in opposite orders | A peer takes only a higher incarnation |
| 6 | No cross-check | A restarted B merges from a superseded clone of A | Each peer's table must name the other |
| 8 | Store only own votes | The only copy of a commit, round quorum or polka is lost in a power loss | Certificates are durable with the vote |
| 15 | Raft or a lease | The leader freezes, or its followers roll back | No leader |
| 16 | Reserve slots, sign from memory | The reserving site dies during a halt | Release only after a durable majority |
| 17 | Load a key's state on first use | Two first requests race | One state machine loads all keys at start |

## Changes to the starting design

**One group per claim.** The starting design has one incarnation table per replica. But a replica can be fenced for one key and not
for another, and for one claim and not for the next. With a single table, signing a claim that may never commit would have to
evict a working peer. So table and membership belong to a (key, claim) pair, and each pair is an independent run of the checked
protocol. Acknowledgements carry the group's counter. Naming only the process is not enough: a process that was superseded and has
rejoined still has old acknowledgements in flight.

**Tables are not durable.** A restarted replica discards its table and takes its peers', so nothing ever read the stored one. A peer
now answers a peer proof without a flush, also while its disk is stalled.

**Issued votes survive a restart.** The design discards the whole record in a peer proof, yet reads votes back from a fenced signer.
Signing a logged vote again is unsafe: A accepts X alone, is restored to before that, signs Y with B, and is restored to the backup
that has X. So a replica notes in its next write that a majority held a vote, and keeps only those. The note forces no flush. Losing
it costs a skip.

**Three certificates per chain.** A higher commit, round certificate or polka makes every lower one unnecessary, so each is a register
that only rises. A request names the ranks that it needs, and waits for them. With 120 nodes on one cluster, attaching the commit to
every request would upload it 120 times per replica and block; four nodes upload instead.

**Skips are always accepted**, also below the mark. A merge closes slots, and a round that needs the key would otherwise never end.

## Found by the tests

- Random schedules broke the lock (seed 0x1e), after several clean runs of 100 schedules. They ask for two different non-nil precommits in one
  round, as the scenario's probe does. A replica held the losing one, and a merge of two locks of one round kept whichever came first. The
  merge now gives a lock that no block matches. An honest node cannot cause this, since it needs two polkas in one round.
- A superseded clone that sent no vote never learned of it, and reported itself as unfenced. Peers now tell it.
- A vote that was accepted while no peer link was up was forwarded again only if the same connection repeated it. A credential rotation
  test hung on that. Open votes are now forwarded whenever a link returns.

Found by reading: leaving a group raised the counter, which could outbid the clone that had just taken over, so two clones could
alternate for ever. A superseded process now keeps its counter until its successor is silent.

## Stock keys

The design unfences a stock key after a cold start by a new commit. That is unsafe with one clone, which is inside the fault model. A
clone of A and a restarted B both see the commit and pair, while A and W sign on. Requiring all three replicas would close that, but
then one restart with one replica down would stop the key. Instead the logs list the machines. A request from another machine
marks the replica index as contested before it is answered, and only a completed peer proof settles it. My first idea was to update the list on
any request, which would let the original regain the index at one peer.

A stock node cannot skip. Closing the last slot after a power loss would stall a chain that needs it, so the slot stays open when every
replica that reached it holds the same vote.

## Encoding

Votes, certificates and the log are protobuf. Control messages are JSON inside the protobuf frame, which saves a second definition and
its conversions for some twenty types that the administration API needs as JSON anyway. In a steady state none is sent. A test that
opened a connection per request spent 39% of its time decoding statuses, so they must stay off the signing path.
