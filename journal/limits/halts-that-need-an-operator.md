# Some halts need a command or a lost block

**Found by:** the simulator and earlier checks of the promises. A model that wrote none of the signer checked the argument.

**Symptom:** Over two thirds are online, and the chain waits for an operator.

| Case | The run that looks the same, and must not resume |
|---|---|
| Replicas moved | They are clones, and the originals sign behind a cut |
| A claim omits a replica, or lists a stopped clone, and another fails | A second copy of the unlisted replica forms a majority with the one that seems to have failed |
| Two copies of a new key split the attesters | The other copy has a proof, from attesters that answered both |
| Both clusters of a migration were rolled back | The migration was never ordered |
| A majority of a stock cluster restarts | It was restored together with its nodes. CometBFT validators attest no height |
| Every reachable copy of a locked block is lost | An absent node has committed it |

A live chain settles the first three with a claim. A halted one cannot commit it.

**What the argument does not cover:** A stock precommit whose extension was not stored, and a trust root that is more than 64 headers
away. In both the missing information exists, or existed, so they are ordinary bugs. The second is fixed.

**Test:** `test/known/moved_replica.py` shows the first case. Without the move, the restarted replica resumes by itself.
