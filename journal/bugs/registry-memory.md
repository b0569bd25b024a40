# A replica with 70,000 certificates needed over a gigabyte

**Found by:** a model that wrote none of the code, testing the limits. Measuring again showed that the fixes since had doubled it.

**Symptom:** The peak was 1,050 to 1,440 MiB, against 460 to 720 reported for 2c8fdea. With 9,900 keys it is 350 MiB, and the status takes
1.2 s.

**Cause:** Each frame had the registry twice, each change was signed for every peer and version, and each merge copied all certificates.

**Fix:** A signed registry is sent once, and only to the witness. A merge shares certificates that it does not change. The peak is now 570
to 740 MiB.

**Tests:** `TestSignedRegistryIsSentOnce`. `test/known/many_certificates.py` shows what remains.

**Cost and alternatives:** Staying within 200 MiB needs exchanges of differences, and a signed copy in parts. That was not attempted.
