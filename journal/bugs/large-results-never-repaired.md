# A block with over 32 MiB of results could not be repaired

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** By reading: peers refuse such a response, so the block and the gap below it stay missing.

**Cause:** Results had to fit in one message. Their decoding also had no bound, so 32 MiB of empty elements took
gigabytes.

**Fix:** They travel in parts, up to 256 MiB, and their decoded size is checked first. Earlier releases ignore the part
number and send all.

**Test:** `TestFetchResultsLargerThanOneResponse`, `TestRefuseResultsThatExpandInMemory`.
