# A handover outlived the validators that had stored its claim

**Found by:** reading the code, and then reproduced with real processes.

**Symptom:** A key migrated in a halt, and its nodes stayed down, so the claim did not commit. Most of the stake then moved to a validator that had been
offline. In the next halt the source was restored, and got a halt proof. It and the target both signed the next height.

**Cause:** The storage of a pending claim is proven for two validator sets, but the target relied on it at every height.

**Fix:** At later heights the target stays unfenced only while it verifies each of them with the same set. Otherwise it needs its claim, or a halt proof
whose attesters have stored the claim before any later request of the source.

**Tests:** `safety/storagequorum_test.go`, and with the real binary `TestTargetDoesNotSignBesideRestoredSourceAfterStakeHasMoved`.

**Cost:** If any power changes between a handover and its claim, the key misses those blocks, or proves a halt if the chain needs it. If a restored source and
its target split the attesters in such a halt, both wait for the claim, or for a `signer recover` to the source. A handover has one more field in the log.

**Alternatives:** Logging the attesters would spare small changes of stake, but takes kilobytes per key. Letting attesters submit the claim only shortens the window.

**Superseded:** This fix [halted chains](delegation-fences-handover-target.md), and [missed two cases](handover-misses-validator-sets.md).
