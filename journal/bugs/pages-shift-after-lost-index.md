# Ascending pages skipped a result after a crash of a pruning node

**Found by.** A model that wrote none of the code, as a lead.

**Symptom.** Of three transactions, page 1 gave the first. Its block was pruned, the node was killed and started, and page 2 gave the third. After a clean stop, page 2 was refused.
With small blocks the first try showed nothing: the store's base is durable only once a segment is removed, so the node indexed the pruned block again. It showed with blocks of 1.5 MB.

**Cause.** The [refusal of shifted pages](search-omits-results.md) looks for a match among the pruned heights that the index still has. The index has no write-ahead
log, so a crash loses its latest heights, and pruned ones cannot be indexed again.

**Fix.** For 2 minutes after the index opens, a later ascending page is also refused if the index lacks any pruned height.

**A first fix was incomplete.** It counted only the heights from the index's lowest at the opening. Another model stopped and started the node once more: the rebuilt index
then looked intact, and page 2 skipped a result in three of three runs. The rule no longer reads the index's lowest height.

**Cost.** In those minutes, a node that has pruned for some time, or has restored a snapshot, refuses such pages even if no match was pruned.

**Test.** `TestRefuseLaterPageAfterLossOfIndex`.
