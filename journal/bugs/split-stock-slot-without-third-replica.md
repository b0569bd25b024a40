# A split stock slot stays undecided while the third replica is down

**Found by:** a model that wrote none of the code, testing stock keys under partitions.

**Symptom:** The witness is down and the key holders' link fails for 2 s, or the primary's site is lost just after the standby's was cut off.
A chain that needs the key halts until the third replica returns (`test/known/stock_split_slot.py`).

**Cause, by reading:** `NoteQueryAnswer` takes a winner only from both peers, or from a key holder that has issued it.

**Fix:** After 10 s of a halt, the two replicas [renew the lease](../decisions/lease-renewal.md) in a new epoch, whose boundary decides the slot.
Meanwhile the status asks for the third replica, where it advised a restart of the node.

**Tests:** `safety/lease` `TestKeyHoldersDecideSplitSlotWithoutWitness` and `TestKeyHolderAndWitnessDecideSplitSlot`, and the script.
