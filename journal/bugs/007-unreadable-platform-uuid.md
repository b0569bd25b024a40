# A disk clone had its original's identity

**Found by:** a model that wrote none of the code, testing clones.

**Symptom:** With an unreadable platform UUID, a clone on another machine proved a halt beside its paused original, and both signed.

**Cause:** The replica only warned, and hashed an empty UUID.

**Fix:** It refuses to start, and names `chmod` and `HALTSAFE_PLATFORM_UUID`. The remedy changes the identity, so at its first start after
an upgrade a replica that had run without the UUID writes `identity.json`. That maps the full identity to the old one, and does not match on
a clone.

**Tests:** server/identity_test.go. The reproduction's original no longer starts; a copy that sets the variable on both machines passes.

`TestReplicaRefusesToStartWithUnreadablePlatformUUID` runs the real binary.

**Cost and alternatives:** The log names only a key's first identity, so a replica that had got its UUID before the upgrade, and no key since, counts as
moved once.

The file first lay in the home's root, so a backup omitted it, and a restore in place counted as a move. It is now in `config/`.

The replica first kept its old identity for good, so an image from before the upgrade could take it at any time. It now announces the full
identity, which makes its nodes claim at once, and uses the old one only for halt proofs under claims that list it
(`TestFormerIdentityServesOnlyUntilNextClaim`, and `TestDiskImageFromBeforeUpgradeCountsAsMoved` with real processes). It gets no peer proof
and cannot retire a key before that claim. Until then an image is an [exact clone](../limits/silent-rollback.md).
That claim also lets a backup from before the upgrade be restored in place, which a check by another model had found to count as a move.
An upgrade between a key's first halt proof and its first claim needs `confirm-moved` (by reading).
