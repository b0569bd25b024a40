# A node never read an ignored credential again (INCIDENTS-6)

**Found by:** a model that rehearsed incidents on real processes.

**Symptom:** A credential arrived with the wrong owner. After `chown`, its added key still signed nothing.

**Cause:** The node recorded the file's time and size although the read had failed, and `chown` changes neither. A file that exceeded the limit of keys likewise stayed ignored after another was deleted.

**Fix:** The node reads an ignored file again each second, and logs each error once.

**Tests:** `TestNodeAppliesIgnoredCredentialWithoutAChangeOfItsFile`, and [credential_becomes_readable.py](../../test/known/credential_becomes_readable.py).
