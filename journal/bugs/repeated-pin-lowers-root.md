# A repeated pin of the genesis lowered the trust root

**Found by:** a model that wrote none of the code.

**Symptom:** A set-up script ran `signer pin --genesis` again on a running chain. Every registry, and so every later backup, went back to the root of the first height.

**Cause:** A pin raised the revision whenever its root differed, and a revision outranks a height.

**Fix:** A pin of the same genesis file keeps a later root. A pin of a header still replaces any.

The first version printed height 1 although it kept the later root, and left no way to undo the pin of a wrong header before a launch. Another model found both. The command now prints the stored height, and `--never-launched` lowers the root.

**Test:** `admin` `TestRepeatedPinOfGenesisKeepsLaterRoot`.
