# A new node credential belonged to root

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** After `key migrate --prepare --credentials` under sudo, the node could not start again.

**Cause:** Only a replaced file kept its owner.

**Fix:** An installed credential, and `config/signers` if it is new, get the owner of their parent directory.

**Test:** `TestRootInstallsCredentialForOwnerOfNodeHome`, which runs only as root.

**Cost and limits:** If root also creates `config`, all of it belongs to root.
