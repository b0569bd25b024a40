# A migration or recovery waits for the old key of a rotation

**Found by.** A model that wrote none of the code, testing runbooks.

**How it showed.** After the documented rotation, status stayed critical. `key migrate` and `signer recover` moved the other keys, and failed at their timeout.

**Cause.** Both wait for a node of every key, also of one that has left the validator set. By reading, the recovery then does not record the cluster's stock keys either.

**Fix.** Without key names, both commands stop waiting for a key without a node once all others have moved, if the chain shows it without power, or if
its private key signs for a later chain. They report it. The key stays fenced on the target, so a wrong guess costs votes and no safety. A source that has
restarted knows no claim of such a key, and passes on its mark instead.

The rule for a later chain was [withdrawn](../decisions/maintenance-and-monitoring.md): it also omitted a live chain whose nodes were down.

**Rejected.** Omitting every key without a node: a recovery's nodes get their credentials one at a time. A flag: the ordinary command would still fail.

**Wrong guess.** The first version took the order of a reused key's entries from the target, and the recovery still failed. It now comes from the source.

**Test.** `test/known/migrate_after_rotation.py` and `recover_after_relaunch.py`.
