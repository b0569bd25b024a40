# One cause hid the alerts of another

**Found by:** a model that wrote none of the code, running the rules in Prometheus.

**Symptom:** One cut-off replica silenced a key's critical alerts. A jailed or fenced key, or a node that was down, hid alerts about other
keys.

**Cause:** Any replica's `key_moved` counted, and the rules compared counts or whole alerts.

**Fix:** A key has moved if most replicas say so. The rules leave out only the keys and nodes that another alert explains, joined by key or
address.

**Tests:** `TestOneCauseHidesNoOther`. `TestKeyThatAwaitsItsStakeIsNotCritical` covers a related fault: a new key that was no validator
yet counted as fenced. The verified power now tells the two apart.

**Cost and alternatives:** `haltsafe_signer_node_connected` has an `address` label, and the rules record more series.
