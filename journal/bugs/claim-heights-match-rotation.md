# A stock key never claimed beside one fast proposer of five

**Found by:** a model that wrote none of the code, testing the fix of bug 34.

**Symptom:** After a restart, 41 claims were signed and none was committed in 300 blocks.

**Cause:** Claims were only at multiples of 5, so the same validator built each of their commits, and it did not wait
for the key's precommit.

**Fix:** The schedule skips a step every 19 heights, and another every 101. The last holder may claim with either kind.

**Test:** `signer/lease` `TestClaimAvoidsProposerThatOmitsThePrecommit`, `TestNoElectionEndsWithinIncumbency`.

**Cost:** An election can end a little sooner, so the last holder is exempt from it for 50 heights instead of 55. A
random claim height in each period was rejected: it leaves gaps of nine.
