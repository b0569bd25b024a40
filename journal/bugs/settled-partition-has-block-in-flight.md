# partition-settled could have a block in flight

**Found by.** CI. Under load, one of five runs ended with halted heights 3 and 4, also on `edb8ea4`.

**Cause.** The test was wrong. It stopped the signing at 2.0 s, just when height 4 is voted on. If that fell after the polka, the waiting precommits were signed
after the partition, and completed the commit on one side. The scenario is meant to have no commit in flight.

**Fix.** The signing stops at the first commit from 2 s on. The partition, seed, windows and the assertion of one height are unchanged.
