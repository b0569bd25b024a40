# A disk clone had its original's identity

**Found by:** a model that wrote none of the code, testing clones.

**Symptom:** With an unreadable platform UUID, a clone on another machine proved a halt beside its paused original, and both signed.

**Cause:** The replica only warned, and hashed an empty UUID.

**Fix:** It refuses to start, and names `chmod` and `HALTSAFE_PLATFORM_UUID`. The remedy changes the identity, so at its first start after
an upgrade a replica that had run without the UUID writes `identity.json`. That maps the full identity to the old one, and does not match on
a clone.

**Tests:** server/identity_test.go. The reproduction's original no longer starts; a copy that sets the variable on both machines passes.

`TestReplicaRefusesToStartWithUnreadablePlatformUUID` runs the real binary.

**Cost and alternatives:** An image from before the upgrade can still take the old identity, until `identity.json` is deleted and the next
claim commits. The log names only a key's first identity, so a replica that had got its UUID before the upgrade, and no key since, counts as
moved once.

The file first lay in the home's root, so a backup omitted it, and a restore in place counted as a move. It is now in `config/`.
