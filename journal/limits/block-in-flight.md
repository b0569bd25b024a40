# A block in flight commits during an outage

**Found by:** the partition scenario. A model that wrote none of the node checked the argument.

**Symptom:** A node applies a block shortly after a third of the power has gone dark. Nodes that missed that block halt one height lower.

**Why no fix is possible:** A node learns of an outage only from messages that fail to arrive. The last message that it needs looks the same
whether or not its sender died after sending it, and any further confirmation would be a new last message. A cut can deliver that message to
some nodes and not to others, so their heights differ. The block has a valid commit, so neither side forks.

**What was avoidable:** Blocks that were applied later than the time needed to notice the outage.

**Test:** `test/known/block_in_flight.py` pauses a node across one commit, and stops the sender before the node continues.
