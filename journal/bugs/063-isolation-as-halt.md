# Status took an isolated node for a halted chain

**Found by:** a model that wrote none of the code, testing status under network cuts.

**Symptom:** Status and the alert reported a halt while the key signed every block, and counted a key as signing while its only node was cut
off.

**Cause:** One replica's report of a halt was enough, and a node reported only that it saw no block.

**Fix:** A halt needs all nodes near the highest height. A node also reports whether the validators that it cannot reach could commit; the
key then counts as not signing, and raises `SignerKeysIsolated`. Outside a halt, a key without a signature for two minutes is not signing
either.

**Tests:** admin/halt_test.go and `TestEachCauseRaisesOneAlert`, whose halt now leaves the operator over a third of the power. Its former
case expects the new alert.

**Cost and alternatives:** When over two thirds of the power is really down, the status names both possibilities.
