# A deleted `data/` and a lagging validator halt the chain (open)

**Found by:** a model that wrote none of the code, first with random faults.

**Symptom:** With an external application and powers of 40, 30 and 30, the third node lags, and the first stops at height H and loses `data/`. All three then run, at heights H, H and H-1.

**Cause:** The first adopts its application's state only with reports of over a third of the power, and the second has 30. The third would add its own, but the commit gate keeps it from applying H until a quorum can vote, which needs the first.

**Options,** reasoned and not built:

| Option | Objection |
|---|---|
| Open the gate once a quorum responds | Lagging nodes would then commit in the middle of every outage of the signers |
| Count a validator that waits for reports as voting | Its statement needs a new field, and it may be unable to vote afterwards |
| Accept results whose application hash is the application's own | That hash covers neither result codes nor validator updates, so one peer could forge them |

**Test:** the expected failure `test/known/lost_data_beside_lagging_node.py`, which also runs the remedy.
