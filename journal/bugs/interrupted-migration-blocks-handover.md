# An interrupted migration blocked another operator's handover

**Found by:** a model that wrote none of the code, checking the fix for attesters that migrate. No release had it.

**Symptom:** One operator's `key migrate` timed out as a halt began. A second operator's handover then waited, and the chain with it.

**Cause:** A source that has signed its key away stores no pending claim, and its target attests only under a handover, which only the command began.

**Fix:** A node begins that handover once its key's attestations have failed to store another's claim for 2 s, if a majority of the target has
verified the height. It also begins one for a cluster that recovers the key from that target. The source's status names the migration.

**Tests:** spec/attester.pml with `LIVE_MIGRATION`, `TestAttesterThatHasSignedItsMigrationStoresNoClaim`,
`TestLostTargetOfSignedMigrationIsReplacedDuringAnotherHandover`, `TestTargetThatReturnsIsPreferredToAbandonedRecovery`,
`TestSourceReportsInterruptedMigration`, and with the real binary `TestInterruptedMigrationDoesNotBlockHandover`.

**Cost and alternatives:** With a lost target the chain waits for `signer recover`. It would anyway two blocks later, when the signed claim
takes effect. Counting the source while its target is unreachable was rejected: a target that is only cut off would return without the claim.
A claim that only one of two running replicas has signed still needs the command again, since the absent third may have signed too.
