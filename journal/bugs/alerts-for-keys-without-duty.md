# Alerts have the wrong severity after a rotation and at a stop height

**Found by:** two models that wrote none of the code, one by following the runbook of a rotation, and one by reading the rules.

**Symptom:** The old key of a rotation is critical for as long as a node serves it. A CometBFT key whose stop height is not lifted misses every block, and only warns after 30 minutes.

**Cause:** A replica verifies validator sets, but no staking state. So a rotated key looks like a jailed one, which must be critical. The alerts exempt a key at its stop height, whatever its chain does.

**Options:** Both are reasoned, and were not built.

| Option | Result |
|---|---|
| Treat each key without power as inactive, even with a node | `signer status` would only warn of a jailed validator. The node would have to report the jail, which is a new field |
| A critical alert for a stopped key on a live chain | No metric has the chain's height, and `key_chain_halted` is also 0 while no RPC answers, as during the upgrade. It would page in a planned halt |

**Tests:** two expected failures in `test/admin/testdata/alerts.yml`.
