# Clusters without a common operator name can be rolled back together

**Found by:** a model that wrote none of the product, from the fault model.

**Symptom:** A halt proof allows for one operator that has silently rolled back all its signers. It knows an operator by `signer init --operator`. Without that name each cluster counts as an operator of its own,
so one operator with over a third of the power, in several clusters, can complete a false proof and sign twice.

**The attempt:** Count all unnamed clusters as one operator. The table has the power that must then be online after a power loss everywhere, from `Tally.SumPowers` on 100 operators of 1%. It is 67% today.

| Unnamed power | If named validators are absent | If only unnamed ones are absent |
|---|---|---|
| 30% | 67% | 67% |
| 40% | 74% | 67% |
| 60% | 94% | 67% |
| 70% to 90% | 100% | 67% |
| 100% | | 67% |

The middle column breaks the promise to resume at two thirds, for operators that did nothing wrong. The last is still unsafe: the threshold leaves out an operator once everyone else has answered, and the pool hides
that the absent validators are someone else. Without that exemption, the last column would equal the middle one, and a chain without names would need everyone. So this was not kept.

**Why no accounting can do it:** Take three unnamed clusters of 20% that answer as intact, 10% that lag, and 30% that are absent. In one run the three are independent and have lost power, and must resume. In the other, one operator has rolled
all three back. Every message is the same. Only something that the clusters of one operator share can separate the runs.

**Other sources of a name:**

| Source | Why not |
|---|---|
| Require `--operator` | Every documented `signer init` without it would fail, existing clusters would stay unnamed, and a second cluster can still get another name |
| An ID on the administrator's machine | It is wrong without notice once two administrators, or a new container, create the clusters |
| The validator's owner account | Signers verify only headers, validator sets and claims, and operators keep an account for each validator |

A migration or a recovery already keeps the key's operator, so the case needs clusters that were set up apart.

**Test:** `TestUnnamedClustersOfOneOperatorCompleteHaltProof` in `test/known`, and `spec/haltproof.pml` with `GROUP_BY_CLUSTER`.
