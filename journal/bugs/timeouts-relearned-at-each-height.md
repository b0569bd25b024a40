# Each height began with the timeouts of a fast chain

**Found by:** a model that tested consensus, with blocks of 16 MiB behind a sentry (consensus-5), and again on a saturated host after a halt.

**Symptom:** Every height failed up to ten rounds before one committed, although all proposers were at work.

**Cause:** Timeouts grew only within a height. The learned averages were bounded by 2 s, and ignored the time that a node needs to fetch and apply the previous block.

**Fix:** A height waits for its proposal and first block about as long as the last block took, up to 4 and 10 s. [The decision](../decisions/pace-under-saturation.md) has the figures.

**Tests:** `TestNextHeightInheritsDurationOfSlowBlock` and `TestInheritedBlockDurationHalvesWithEachFastBlock`.
