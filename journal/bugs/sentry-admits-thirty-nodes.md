# Over 30 validator nodes behind one sentry evicted each other (consensus-3)

**Found by:** a model that tested consensus, with 36 nodes from `node init --sentry`.

**Symptom:** The sentry had 30 peers, replaced one every 5 s, and the worst keys missed most blocks.

**Cause:** It had 8 slots for nodes that appoint it, and 22 for other nodes with stake.

**Fix:** [Slots follow the stake behind the sentry](../decisions/nodes-behind-a-sentry.md). Reading that code showed a second fault: admission to a guarded slot never evicted anyone,
so one key could open any number of connections by withdrawing its proof from each. A peer that has lost its slot now makes room for the next.

**Tests:** `TestServePrimariesAndStandbysOfSixtyKeys`, `TestLimitGuardedPeersByStake`, `TestLimitPeersThatPassOnTheirStake`, and [many_validators_behind_sentry.py](../../test/known/many_validators_behind_sentry.py).
