# A damaged last block keeps the chain halted after its repair

**Found by.** A model that wrote none of the code, testing storage.

**How it showed.** A needed validator restarted in a halt with a flipped bit in its last commit record. The block was repaired at once, and nothing committed.

**Cause.** The node read its last block and previous state once, and ignored errors. Its signer then never got the proof of the height.

**Fix.** The node reads them again each second until both are there or the height ends.

**Tests.** `TestResumeAfterRepairOfLastBlock`, through the real binary.

**Cost.** None.
