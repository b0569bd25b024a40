# A block executes twice after `data/` returns from a backup of the previous height (open)

**Found by.** A model that wrote none of the code, as a lead. It then showed on real processes in 21 of 21 runs, and not with `data/` kept.

**Symptom.** A validator crashes inside block 5, and its application keeps running. Its `data/` is replaced with a copy from height 4. The node commits a second
execution of block 5, and reports a transaction that took effect as `failed`.

**Cause.** The record of the [unfinished block](../decisions/unfinished-block.md) is in `data/`, so the restore removes it. Store and application then agree on
height 4, as after a clean stop, and no catch-up marks [the record as lost](late-successor-after-lost-store.md). From an older backup, catch-up does. If a peer has
the next header, that is checked too, but here the chain needs this validator.

**Failed attempt.** `checkUnfinishedBlock` treated the record as lost at every start with an external application at the store's height. The script then passed.
But two validators that stop cleanly at a halt height, and keep their applications, then halted at the next block if a transaction truly failed in it: nobody
can prove its results. Without the change they continue. That is the documented upgrade, so the change is worse than the bug.

**Not tried.** Recognizing a restored `data/` by its inode, which misses a rollback of the file system, or keeping the record outside `data/`.

**Workaround.** Restart the application before you restore `data/`.

**Test.** [`restored_data_in_block.py`](../../test/known/restored_data_in_block.py), an expected failure.
