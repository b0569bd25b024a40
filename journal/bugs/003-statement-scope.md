# Operator statements had no scope and no end

**Found by:** a model that wrote none of the code, testing recovery.

**Symptom:** A true `confirm-moved` about one cluster later gave a halt proof under the claim of another, which was running. The order of a
failed `signer recover` took a key from a later migration's target. `recover` took keys that had migrated away.

**Cause:** Both statements were flags of a key, and `confirm-moved` went to every key.

**Fix:** Each names a former cluster and the key's latest claim, and ends with the next claim. `confirm-moved` goes only to keys whose
status asks for it, and refuses to cover two clusters at once. The status names the cluster. `recover` leaves a key whose claim names a
third cluster, and says so.

**Tests:** safety/statements_test.go and `TestRecoveryLeavesKeyThatHasMigrated` (real binary). `TestOldMachineVetoesFalseConfirmation` had
asserted the faulty order.

**Cost and alternatives:** If a claim commits between the statement and the next halt, the status asks again.

`TestEarlierConfirmationDoesNotCoverRecovery` runs the real binary, and fails on 2c8fdea.
