# A repair took one peer's events

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After a repair, `block_results` gave other events than before.

**Cause:** There were three. The node discarded its own intact results along with a damaged block. A second holder's
failure counted as its absence. No hash covered events.

**Fix:** The node keeps its own results, also from behind the invalid record at which the log ends. A peer counts as
absent only if its answer shows that it lacks the height. Under rules version 3 the built-in application's hash combines
a state hash, which each block publishes as an event, with a hash of the other events, so one peer suffices. The other
events of a sole holder are [withheld](single-holder-events.md).

**Test:** `TestKeepOwnEventsWhenOnlyBlockIsDamaged`, `TestRepairOnlyWithConfirmedEvents`.

**Cost:** One more event per block. A second holder that keeps failing delays the repair of unhashed events; status says
so.
