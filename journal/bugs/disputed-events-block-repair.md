# Events that differed between nodes kept a chain halted

**Found by:** a model that wrote none of the code (CLIENTS-13).

**Symptom:** With an application that puts its execution time into an event, a validator that had lost `data/` never returned: "peers report different events".

**Cause:** The repair failed the whole block, although the block and its codes were proven, and ABCI lets events differ.

**Fix:** The block is stored, and its events are withheld as unconfirmed. At most 7 holders are asked. A result's `log`, `info` and `codespace`, which one peer
decided until now, are kept only where both agreeing peers report the same.

**Tests:** `TestRepairBlocksWhoseEventsDifferBetweenPeers`, which replaces a case that expected the failure, and `TestKeepOnlyTextsThatTwoPeersReport`.

**Still open:** Two peers of one faulty operator confirm each other, as test/known/colluding_event_holders.py shows. Counting holders by stake fails behind sentries, which have none, so such a node would
withhold every fetched event for good. Repairs by 0.3.0 are still served: withholding them all would take the events from archives whose peers have pruned those blocks.
