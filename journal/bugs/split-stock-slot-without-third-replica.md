# A split stock slot stays undecided while the third replica is down

**Found by:** a model that wrote none of the code, testing stock keys under partitions.

**Symptom:** The witness is down and the key holders' link fails for 2 s, or the primary's site is lost just after the standby's was cut off.
A chain that needs the key halts until the third replica returns (`test/known/stock_split_slot.py`).

**Cause, by reading:** `NoteQueryAnswer` takes a winner only from both peers, or from a key holder that has issued it.

**Open:** No fix was attempted. It needs a new rule for deciding a slot, and so a change of `spec/stockslot.pml` first.
