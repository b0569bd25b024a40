# `signer grow` halted a CometBFT chain that needed the key

**Found by:** two models that wrote none of the code, testing the fix of bug 13.

**Symptom:** The command succeeded, and the chain halted until `signer resume --height`. A key without an RPC stopped
signing.

**Cause:** The check skipped stock keys, although a growth ends their leases.

**Fix:** A used stock key needs an RPC that shows a live chain, on which the cluster's keys and the validators outside
the last three commits have under a third.

**Test:** `test/stock` `TestGrowthNeedsChainThatCommitsWithoutTheKey`.

A model that read the fix found that a halt shows only after 10 s, and that offline validators with other key types counted as online.
The command now waits for a new block and checks again, and such validators count only by their precommits
(`TestAbsentValidatorOfOtherKeyTypeIsOffline`).

**Cost:** A growth waits for one block, and is refused after 30 s without one.
