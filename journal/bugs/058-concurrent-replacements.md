# Two replacements lost one address

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Two concurrent `signer replace --address` succeeded, and one successor stayed unreachable.

**Cause:** Both wrote the same revision of the member list.

**Fix:** `replace` reads the passphrase, takes the cluster's lock, and only then reads the members. If a running replica cannot store the
change, the command fails but completes the home, and a repetition only delivers.

**Tests:** admin/replace_test.go.

**Cost and alternatives:** None.
