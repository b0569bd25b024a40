# Two peers without stake could forge events

**Found by:** a model that read the records of 0.4.0 (K34).

**Symptom:** A node with an external application repaired its blocks from two followers, and served their false events.

**Cause:** It counted peers, and asked the fastest. Anyone can run two near a node, and a connected validator was then never asked.

| Option | Result |
|---|---|
| A hash of the events in the next header | ABCI lets events differ between nodes, and [such chains exist](disputed-events-block-repair.md). They would halt |
| Holders with over a third of the power | A proof, but a node has at most 40 peers, and 200 equal validators need 67. Routed reports reach only nodes with a key. Followers would withhold every repaired event for good |
| Holders in order of power | Chosen |

**Fix:** The node asks the largest validators among its peers first, and needs two equal reports with over half the power of those that it has asked. A holder that fails counts against them,
a validator counts once, and a seed of the process breaks ties. A peer without stake is only a second witness, unless the operator lists it in `persistent_peers`.

**Cost:** A block's results are usually downloaded three times instead of twice. Events that only archives hold need one of them among the persistent peers.

**What remains:** The two largest holders among a node's peers can collude, as can its only validator with any peer. `colluding_event_holders.py` now shows that; with followers, as it
first was, the events are withheld. Repairs by 0.3.0 cannot be told from a node's own results.

**Test:** `TestWeighHoldersOfEventsByStake`. The other tests of events now list their holders as persistent peers.
