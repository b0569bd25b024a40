# Two replies had no bound, and two had a shape that clients reject

**Found by.** Models that wrote none of the code, reading the RPC's limits and checking the fix for large slashes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Slow subscribers held up to 500 blocks' events | Events in transit were not counted, and a reloaded block was encoded again | Each event is held once. Beyond 48 MiB and the largest block, the subscribers furthest behind are closed | `TestStalledSubscribersCannotExceedTheEventLimit` |
| `/delegations` was encoded whole, and beyond 96 MiB never served | Nothing bounds an account's unbondings | Over 100,000 entries are refused unless requested in pages | `TestDelegationPagesOmitNoEntryWhileOthersComplete` |
| A block without events had a second page with `null` events | That page was meant for blocks whose events are missing | One page. A page's omitted list is `[]` | `TestBlockWithoutEventsHasOnePage` |
| CosmJS could not connect to a node without a block | It requires both latest hashes in `status`. CometBFT leaves them empty too | They are zeros | `TestStatusWithoutBlocksHasTheHashesThatCosmJSRequires` |

**Cost.** A lagging subscriber can be closed before it is 50 blocks behind. Pages of delegations can be of different heights.

**Rejected.** Making subscribers wait for memory: stalled ones would delay prompt ones until those are closed for their lag. Pages by
position: a completed unbonding moves another entry, which a client would miss.

**Leads that needed no change.** CometBFT's `NodeInfo.Validate` rejects the 32-byte node ID, but none of its RPC clients calls that. Both
releases give the ID in the form that a peer address needs, and 20 bytes would break that use.
