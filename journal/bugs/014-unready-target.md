# A migration gave the key to a target that could not sign

**Found by:** a model that wrote none of the code, testing migrations.

**Symptom:** The source retired, or the claim committed, although the target had no node, another genesis, or a root from which the chain
did not follow.

**Cause:** The check for a node was skipped in a halt, and nothing else was checked. The target ignored the source's newer root, and a root
raised within a minute of another never reached the registry.

**Fix:** The claim is signed only once a key holder of the target has a node and has verified the claim in force. Another genesis is refused
before anything is copied. The source's root advances the target's, and a delayed root is reported at a later height.

**Tests:** `TestHaltedMigrationNeedsTargetThatFollowsChain`, `TestMigrationAndPinRefuseToStopKey`, `TestDelayedTrustRootIsReported`.
