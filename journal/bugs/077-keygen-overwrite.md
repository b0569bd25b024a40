# Overlapping `tx keygen` commands lost a key

**Found by.** A model that wrote none of the code, testing the client commands.

**Symptom.** Two commands for one path both printed an address, and the file held one key.

**Cause.** `Key.Save` checked the path, encrypted for a second, and then renamed over it.

**Fix.** `configfile.CreateFile` publishes the file with link(2), which fails if the path exists.

**Test.** `TestOverlappingSaveKeepsTheFirstKey`, and `TestOverlappingKeygenCommandsPrintOneAddress` through the binary.

**Cost.** The file system must support hard links.
