# Four recoveries skipped `--never-reset`

**Found by:** a model that wrote none of the code, testing the fix of [the repeated first block](reset-repeats-first-block.md) with a chain that was reset under its ID.

**Symptom:** A recovered CometBFT key signed 5 to 58 slots of the former chain again, although nobody had stated anything.

**Causes:**

- A key that is no validator, or whose node is behind its entry, has no fence, and so counts as recovered. The floor that dates the recovery then replaced the pending one.
- After `key migrate --prepare` the key was not new to the target, so a recovery from a home without a block hash looked like a repetition.
- A repetition with a later home brought a higher floor, which replaced the pending one. That home's block was ignored, because the target had stored one of the reset chain.
- Only the target's logs showed a recovery before the key had signed. Without them it passed for a key without a history, which may launch a chain.

**Fix:** The date of a recovery keeps a floor pending, and so does every repetition. A prepared key counts as new until a recovery has raised its floor's revision.
That revision also excludes a launch without complete logs.

**Cost:** Once a recovery has asked for the statement, a later home avoids it only with another target. A key that is recovered without power shows the request when it gets some.

**Tests:** `signer/admin` `TestOnlyStatementEndsPendingFloorOfRecovery` and `TestRecoveredKeyCannotLaunchOnLostLogs`.
