# A large live migration missed blocks

**Found by:** a model that compared the manual with this journal's measurements.

**Symptom:** The worst of 600 keys signed 93% of the blocks. Of 200 keys, three missed one or two. A target that restarted missed blocks too.

**Causes and fixes:**

| Cause | Fix | Test |
|---|---|---|
| Until it had seen a new height, the command retired keys as soon as nodes reported a halt, after 3 s | It waits 2 s more, unless the chain was already halted | `TestSlowFirstBlockRetiresNoKey` |
| A restarted target claimed only after a commit had lacked the key: five missed blocks | It claims at the migration's first height: two | `TestTargetThatRestartsAfterSigningClaimsAtOnce` |

To separate the number of keys from the processors, real nodes ran on four cores with longer blocks, beside one validator of 75%. 70 keys at
3 s and 200 keys at 10 s missed no block, in one run each. That shows no limit in the count. It cannot show a delay that matters only at 1 s, and
`migration-600.json` was not rerun.

**Not fixed:** The two blocks. A restarted target cannot tell that it was not restored after signing them, so it needs a claim that lists its
process (`NO_INCARNATION_IN_CLAIM` in spec/claims.pml signs twice). That claim commits only once the migration's is in force
(`NO_CLAIM_SPACING`), and takes effect two blocks later (`NO_CLAIM_DELAY`).

**The slow halted migration:** `many-keys-migration-faults.json` had taken 26 and 28 s to resume on eight cores. In one run on four, it took 17.0 s:
the 70 handovers ended 1 to 8 s after the return, without a pause. The power loss in the same run, with no handover, took 17.8 s. No cause
in the migration was found.
