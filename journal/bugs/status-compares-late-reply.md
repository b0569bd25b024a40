# A late reply made the signer status critical

**Found by:** a model that wrote none of the code, checking a record of statuses under faults.

**Symptom:** A status that took 3 s, while one replica restarted, said that keys in every commit did not sign.

**Cause:** By reading: the late replica's height was compared with the marks that the others had sent seven blocks earlier.

**Fix:** A status that is over 500 ms older than another is read again.

**Tests:** `TestStatusDoesNotCompareLateReplyWithEarlyOnes`.

**Cost and alternatives:** One more request in that case.
