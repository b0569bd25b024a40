# A node served the unverified events of a single peer

**Symptom:** An archive with an external application repaired its blocks from one peer, and served that peer's forged events.

**Cause:** No hash covers those events. Refusing the repair would leave a node behind one sentry with a gap for ever, so the node took them.
That was a false choice: blocks and result codes can be verified without the events.

**Fix:** The commit record says that its events are unconfirmed, and which peer reported them. The store strips such events for every reader but
the one that confirms them. Peers get the results without events, so a copy never counts as a second holder. The stored report counts as its source's,
also after a restart. Events are confirmed by the usual majority of at least two, or by a replay in the node's own application.

- Discarding the events would be simpler, but would need two holders at once.
- Serving empty lists would be a wrong answer too, so `block_results`, searches by attribute and subscriptions fail. `tx` still gives the proven code, with a notice.
- Asking for every height every 2 s would flood peers, and asking only for the highest would let one disputed block hide the rest. The node asks for the highest and a random one, and continues downward while it succeeds.
- A confirmation is written as a new repair. Deleting the old one could make a concurrent search miss a transaction, so it stays until pruning.

**What remains:** Repairs by 0.3.0 or earlier recorded no source, and are still served. Two peers of one faulty operator confirmed each other, until holders were [weighed by stake](events-counted-by-peer.md).
A result's `log`, `info` and `codespace` may differ between honest nodes, and are not compared.

**Tests:** `TestWithholdEventsOfOneHolderUntilPeersConfirmThem`, `TestUnconfirmedCopyIsNoHolderOfEvents`, `TestReplayReplacesUnconfirmedEvents`,
`TestUnconfirmedEventsAreWithheldUntilTheyAreConfirmed`, and with real processes `TestEventsOfASingleHolderAreWithheldUntilOthersConnect`.
The external case of `TestRepairDamageFromPeer` now has two holders.

**Cost:** A block whose events were confirmed late is stored twice.
