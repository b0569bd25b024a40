# A new node credential belonged to root

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** After `key migrate --prepare --credentials` under sudo, the node could not start again.

**Cause:** Only a replaced file kept its owner.

**Fix:** An installed credential, and each new directory above it, get the owner of their parent directory. So do the files of
`signer restore`, `replace` and `grow --prepare`.

**Tests:** `TestRootInstallsCredentialForOwnerOfNodeHome` and `TestRootCreatesDirectoriesForOwnerOfVolume`, which run only as root.

**Cost:** None.
