# An export for tmkms closed a precommit that was never signed

**Found by:** a model that wrote none of the code, exporting a key with 40% of the power during a halt, and importing the same files again.

**Symptom:** The resume succeeded, but the precommit after the key's last prevote was refused, and the chain never went on.

**Cause:** A tmkms state file names the slot after the mark, since tmkms signs its stored slot again. An import cannot know that tmkms has not used it.

**Fix:** The export is refused before the retirement if that slot is a vote, the key has a node, and no RPC shows that the chain has passed the height or does without the key.
The final record is checked again before any file is written.

**Cost:** A key whose only RPC is its stopped node is refused after a prevote whatever its power, until the node is detached.

**Test:** `test/stock` `TestMockChain/ExportForTmkmsClosesNoNeededVote`. The original script ends at the refusal.
