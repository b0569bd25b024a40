# The lost target of a halted migration could not be replaced

**Found by:** a model that wrote none of the code, testing recovery.

**Symptom:** `signer recover` waited for good, and the chain stayed halted.

**Cause:** The attesters' pending claim admitted only the lost target.

**Fix:** A cluster with a take-over order for that target accepts the source's handover, which a node relays again. After `confirm-moved` it
proves a halt under the target's identities, as restored. The statement lasts through the target's claim.

**Tests:** `TestLostTargetOfHandoverIsReplaced`, `TestHaltedMigrationIsNotFinalAndSurvivesLossOfTarget`.

**Cost and alternatives:** The source must still run. A contested handover needs a receipt of the lost target, so it works only while the
source still holds its confirmation.
