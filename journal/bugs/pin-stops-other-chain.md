# A corrected pin halted another chain

**Found by:** a model that wrote none of the code, testing operator commands.

**Symptom:** The pin restarted every replica, and a stock key of another chain then needed `signer resume`.

**Cause:** The command checked only the pinned chain's keys.

**Fix:** It needs `--stop-signing` while a key of another chain has a node.

**Tests:** `TestMigrationAndPinRefuseToStopKey`.

**Cost and alternatives:** A relaunch without a restart was rejected: one process could then enter a claim twice.
