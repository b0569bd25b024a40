# Release 0.4.0 ran on a home from a backup of 0.5.0

**Found by:** a model that wrote none of the code.

**Symptom:** `signer start` of 0.4.0 ran on a replica's home that was restored from a backup of 0.5.0, although a binary that finds newer data must exit.

**Cause:** Only the log's version kept 0.4.0 out, and a backup has no log. That release lacks the refusals for an unconfirmed pin and for a reset chain.

**Fix:** A backup has format version 3, and its registry has version 4, with the same fields. Release 0.4.0 refuses both. The registry on the wire and in other homes keeps version 3, which a rolling upgrade needs.
A restored home returns to version 3 with its next change, by which time a replica that has started has a log.

**Cost:** A backup that the command line of 0.5.0 takes from a replica of 0.4.0 restores only to 0.5.0.

**Test:** `test/upgrade` `TestFourthReleaseRefusesLaterBackup`.

## Still open

Another model then started 0.4.0 on two other homes without a log: one from `signer replace`, and one whose `data/` was deleted. It ran on both, and no double signature was shown.
Storing every replica's registry as version 4 should close that, but `signer replace` must still write homes for 0.4.0 during a rolling upgrade. That was not tried.
The expected failure is `test/known/downgrade_without_log.py`.
