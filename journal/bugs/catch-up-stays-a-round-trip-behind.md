# A catch-up never ended if a round trip took a block interval

**Found by:** a model that wrote none of the code, testing the core on real processes.

**Symptom:** With 200 ms between blocks and to its peers, a node signed every block until it restarted. It then stayed four blocks behind for good, refused clients, and signed nothing.

**Cause:** It requested a block only once a peer had announced it, and applied it only with its successor. By then a further one was announced. Votes for a later height are dropped, so consensus could not take over either.

**Options:**

| Option | Result |
|---|---|
| Apply a block without its successor | Reasoned: it gains one block, and fails again at a slightly longer round trip |
| Keep pushed votes and proposals of later heights | Their validators are unknown, so they would be stored unverified, in two protocols |
| **Request blocks early, and let peers answer at the commit** | The node gets each block one delay after its commit, as a live node does |

**Fix:** While it catches up, a node requests two blocks ahead for each interval that its round trip takes. Below half an interval nothing changes. The remaining early requests bridge the time until peers send votes again.
The first attempt changed nothing: it used the connection's round trip, which ends at a TCP proxy. The fastest response is used instead.

**Result:** With intervals and round trips of 200 and 200, 300 and 300, and 100 and 200 ms, the node was live in all 20 samples, instead of none. At 100 and 200 ms its precommits are still too late for the commit.

**Tests:** `head_test.go` in `internal/catchup`.
