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

**Why that stays:** Every proposer searches its own hashes before it takes another origin's transaction. False hashes therefore matter only at a node that proposes, and only a validator among its
largest peers can supply them. That validator could as well repeat the bytes in its own block, so the faulty proposer is the whole problem.

| Further option | Result |
|---|---|
| A digest of all hashes in the engine state | It would prove a copy, and stop nobody who cannot also propose |
| Validators refuse a proposal that repeats bytes | `PrepareProposal` may add the same bytes to every block, such as an unchanged price, and CometBFT allows that. A validator cannot tell those from a repeat, so such a chain would halt |
| They refuse only bytes that pass `CheckTx` | An application without nonces is the one that needs this, and may well accept its own additions too |
| They refuse only in early rounds | Such a chain would lose those rounds, and a faulty proposer of a later round would still succeed |

None was built. Only the application knows which bytes may repeat, and it can refuse the others in `ProcessProposal` or `FinalizeBlock`.

**Test:** `TestTwoValidatorsCorrectTheHashesOfAThird`.

**Still open:** `TestLargestPeerHidesACommittedTransaction` is the expected failure.
