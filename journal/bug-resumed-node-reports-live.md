# A resumed node reports a live chain at the end of a halt (open)

**Found by.** A model that wrote none of the code, checking the record of clients under random faults.

**How it showed.** A node that was paused across the last block reported `live` 7 s after it, once the quorum was back.

**Cause.** By reading: a block that a node decides from buffered votes counts as committed just now.

**Not fixed.** Dating it by its own time would make the status depend on the proposer's clock. No fix was tried.

**Test.** `test/known/resumed_node_reports_live.py`.
