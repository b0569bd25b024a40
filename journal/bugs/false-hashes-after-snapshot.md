# One peer's hashes decided what could execute again

**Found by:** a model that read the records of 0.4.0 (K27).

**Symptom:** With an external application, a node that has restored a snapshot copies the hashes of committed transactions from its largest validator peer. If that omits one, the node accepts the bytes again.

**Options:**

| Option | Result |
|---|---|
| The union of two peers' hashes | Either could then add the hash of a pending transaction, which the node would take for committed |
| A vote of three, by power | Chosen. The second peer is asked only if it and the third outweigh the first, and the third only after a difference |

**Cost:** The hashes are usually downloaded twice.

**What remains:** No header proves them. Two faulty peers, one that outweighs the next two, a faulty proposer, or `replay_check_height` still let bytes execute again, unless the application refuses them.

**Test:** `TestTwoValidatorsCorrectTheHashesOfAThird`.
