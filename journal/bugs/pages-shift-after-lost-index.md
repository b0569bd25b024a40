# Ascending pages skipped a result after a crash of a pruning node

**Found by.** A model that wrote none of the code, as a lead.

**Symptom.** Of three transactions, page 1 gave the first. Its block was pruned, the node was killed and started, and page 2 gave the third. After a clean stop, page 2 was refused.
With small blocks the first try showed nothing: the store's base is durable only once a segment is removed, so the node indexed the pruned block again. It showed with blocks of 1.5 MB.

**Cause.** The [refusal of shifted pages](search-omits-results.md) looks for a match among the pruned heights that the index still has. The index has no write-ahead
log, so a crash loses its latest heights, and pruned ones cannot be indexed again.

**Fix.** For 2 minutes after the index opens, a later ascending page is also refused if the index lacks a pruned height from its lowest one at the opening on, or from the chain's first if it was empty.

**Cost.** In those minutes, a pruning node that has lost its index, or a new one that has restored a snapshot, refuses such pages even if no match was pruned.

**What remains** (not reproduced). The opening is not stored, so a second restart within those minutes can end the refusal early. An index that a crash
returns to the middle of its first build has too high a lowest height.

**Test.** `TestRefuseLaterPageAfterLossOfIndex`.
