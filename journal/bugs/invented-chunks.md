# Invented chunks made honest relays look withholding

**Found by:** an earlier check of the promises, by reading. A unit test confirmed it; it was not shown on real processes.

**Symptom:** One peer could make a node suspect honest relays, whose validators then lose their turns as proposers.

**Cause:** A relay is suspected once the others have delivered 288 new chunks since its last. Chunks of a complete block are counted but not
verified, and any index below 256 counted as new, even for a block of six chunks.

**Fix:** An index beyond the block's chunks is invalid. A peer can then add no more than the block's real count.

**Test:** `TestInventedChunksDoNotCountAgainstOtherRelays`.

**Rejected:** Verifying surplus chunks. It costs hashing on every block, and a peer can repeat valid chunks anyway.
