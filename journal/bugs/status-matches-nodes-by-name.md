# The status and the metrics matched nodes by name, and ignored voting power (operator-13, operator-14, operator-19)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** A standby whose credential lacked a key counted as connected for it. A staked key without a node was `unused` and `ready`, and
`check-stop` said Yes. After a restore of all replicas beside stopped nodes, no alert fired.

**Cause:** Connections were matched by the node's name. The phase and the alert rules took a mark of 0 and no node for an unused key.

**Fix:** Each key's own subscriptions say which nodes serve it. A key with power is never `unused`. The rules use the new gauge `key_in_service`.
A connected node is expected to serve only the keys of its latest credential, or moving a key off a node would warn for good.

**Test:** `TestKeyWithPowerAndNoNodeIsNotSigning`, `TestStatusNamesWhatCouldNotTakeOver`, and a case in `test/admin/testdata/alerts.yml`.
