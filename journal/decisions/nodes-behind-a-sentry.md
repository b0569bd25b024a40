# How many nodes a sentry serves

**Problem:** A sentry had 8 slots for nodes that appoint it, and 22 for any node with stake. With 36 validators behind one, as the manual sets them up, the worst key signed
0 to 7 of 30 blocks. The manual of 0.4.0 promised 256, and the main job's operator can have 120. But an appointment needs no consent, and each appointing node got every lane outside the uplink budget.
With a limit of 256, 86 keys with any stake could have made every node without keys send 256 copies of all transactions.

| Option | Result |
|---|---|
| Raise the limit | Not built, for that reason |
| Require `persistent_peers`, or a token in the sentry's address | Not built: a set-up that follows the manual of 0.4.0 would stay broken |
| Serve any node from a private address, or within 4 ms | Not built: a load balancer or a rented machine gives a stranger both, and a standby in another site has neither |
| Admit nodes while the sentry's load is low | Not built: under overload it would evict the validators that it exists for |
| A slot for each mean stake | Not built: small validators lower the mean |
| **Slots in proportion to the stake behind the sentry, and lanes within the budget beyond the eight heaviest** | Chosen |

A node without keys has 8 slots, and one more for each 1/512 of the power that has appointed it, up to 256. The stake is summed, so an operator's large keys cover its small ones:
the 28.6% of `jisoo.json` give 154 slots for 120 nodes, although its smallest nodes hold 0.04% each. An operator with 0.1% gains no slot.

A further slot has a connection and a feed of votes. Its lanes and blocks come from the budgets that any peer could already use, so the unconditional load stays at eight copies.

On real processes that shared three cores, 60 and 120 validators behind one sentry each signed all of 25 or 26 blocks, in one run each. All 808 and 101 accepted transactions of 4 kB committed.
A sentry at a full uplink was not run.

## Costs

- An operator with 10% of the power can hold 51 further connections to each node without keys, and gets the votes on each. This was calculated, not run.
- Lighter nodes beyond the slots still share the 22 ordinary ones. They need `persistent_peers`, as do nodes that heavier strangers displace.
- A sentry whose core or uplink is full serves lanes only to the eight heaviest and its persistent peers. The others then fetch each block's transactions.
