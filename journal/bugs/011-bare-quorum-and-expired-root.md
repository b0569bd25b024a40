# An expired trust root rejected a bare quorum

**Found by:** a model that wrote none of the code, testing restores and upgrades.

**Symptom:** After an old backup and a 1% change of stake, a restored signer waited for a manual pin.

**Cause:** An expired root needs over two thirds of its own set. A node's last commit holds a bare quorum of the current set, and it stores
links only at each 10% of drift.

**Fix:** The node adds links from retained blocks, with their recorded commits: from the root's own block if it has that, and otherwise from
the fullest of a sample, by bisection up to the last block but one. The verifier skips links that do not follow.

**Tests:** `TestExpiredRootFollowsBareQuorumAfterSmallChangeOfStake`.

**Cost and alternatives:** A pin was still needed once every commit with two thirds of the root's set was pruned. A node now bounds each
validator's power over all sets since its last link, and adds a link before a commit that one of them might reject
(`TestEveryFormerValidatorSetAcceptsNextLink`). The bounds are in memory, so a restart adds a link too. A link at
every change would cost gigabytes a day, and accepting less than two thirds would admit forgeries by former validators.

**Still open:** commits that an earlier release has pruned or a snapshot has skipped (`test/known/expired_root_after_pruning.py`).

A path of more than 64 links also needed a pin. The replica now raises its root to where the links have led, and asks for the rest
(`TestTrustRootAdvancesInStepsOfLinks`).
