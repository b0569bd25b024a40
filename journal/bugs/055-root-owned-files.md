# A command under sudo left replicas unable to start

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** After `sudo haltsafe signer change-passphrase`, both key holders failed at their next start.

**Cause:** The atomic replacement created a private file that belonged to root. The registry, new keys and node credentials had the same
fault.

**Fix:** A file that root replaces in its owner's directory keeps that owner, and a new key file gets its directory's owner.

**Tests:** `TestRootKeepsOwnerOfHome`, which runs only as root.

**Cost and alternatives:** None. Keeping any previous owner was rejected: in a shared directory, another user could create the output file
first and receive a key.
