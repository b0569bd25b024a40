# Round windows: a proof against clones, checked and not built

## The problem

A [veto](announcements.md) stops a clone only if it arrives within the two rounds that a halt proof fences. If the two nodes hear nothing of each other for longer while each reaches a quorum, both sign.
A signer that cannot prove its safety should refuse, so the question is whether a proof exists that keeps automatic resumption.

It must bind the original too. A clone cannot be told from a restart, so it must get to sign. The original must then stop without hearing of it, so it must need something, again and again, that others can withhold.

## The design

1. The rounds of a height form windows, for example of three rounds. The first belongs to the processes that a claim has unfenced, so a healthy chain pays nothing.
2. In any later window, every process needs grants of over 2/3 of the power. With less online, no block can commit anyway.
3. An attester grants a key's window to one set of incarnations. A peer proof passes it on.
4. A process with a halt proof signs no first window until its claim is in force. It skips those rounds.
5. A skip needs no grant. So split grants, or a restart inside a window, cost that window and no more.
6. An attester that has restarted grants no window that its own halt proof shows to have opened. So it need not trust its log.
7. A process that gets a window after another's needs a lock proof, as it does today.

## What the model shows

`spec/window.pml` has four attesters, an original, its restart and a clone, five windows over two heights, and two restores of attesters. `TestRoundWindows` runs each row.

| Case | Result |
|---|---|
| One liar of four, and attesters that lose their grants | No window has two signers. Once the faults end, the key gets the next window |
| The cloned key is an attester, and grants to both sides | The same |
| A liar and the cloned key have over a third | Two signers. The bound is Byzantine plus cloned power below 1/3, where the veto has none |
| Without rule 6 | Two signers, after one restore beside one liar |
| Without rule 4 | Two signers in the first window of the next height |
| Without rule 5 | Split grants stall the key for good |
| The original runs 0.4.0, and asks for no grant | Two signers |

So the design holds, and both problems that it started with have an answer: rules 4 and 5. The model assumes halt proofs and lock proofs, which have their own, and treats a cluster as one process.

## Why it is not built

These costs are estimates. Nothing was measured.

- After a power loss everywhere, the halted height and the two that pass before the claims are in force each need three skipped rounds and a collection of grants. At 1,000 validators a single collection already takes most of the 30 s that resumption may take.
- On a live chain, each height that reaches round 3 needs a collection. With 30% of the proposers down, that is about one height in 37. Collections are switched off on a live chain today, and its budget for broadcasts is one in 4 s.
- Attesters of 0.4.0 grant nothing, so the rule needs its own rules version, after every signer of the chain has been upgraded.
- It does not replace the veto for an operator of over a third, nor for a handover whose retirement came from a clone.

What remains to build: grants in attestations and in the attester's state, the check in `safety`, skips of a first window in the session, collections on a live chain, and the measurements above.

**Test of the open case:** `TestCloneThatHearsNoVetoSignsTwice` in `test/known`.
