# A test stopped a copied replica before its log was complete

**Found by:** CI, once, on a busy host.

**Symptom:** In `TestHomeThatIsRenamedBackCountsAsRestored`, a replica came back as `restored` where the test expected `intact`.

**Cause:** The test. The status says `continuous` once the claim is in force, but a restored log becomes complete with its first vote under that claim.
Blocks 7 to 9 committed within 30 ms without needing the key, and the test killed the replica before block 10. That it had no such vote is inferred from those times and the code.

**Fix:** The test also waits for a new precommit of the key.
