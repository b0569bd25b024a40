# Taking over a CometBFT chain

## Problem

An existing chain cannot change its ID or restart its heights without closing its IBC channels. The engine assumed in about 25 places that the
state before the first block has height 0, and the signer that the first height is 1.

## Options

Only the chosen ones were built. The others are reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| How a state says that it is the genesis | It has no last validators | A field for the initial height: it would enter every consensus hash and height proof |
| The first block's last commit | None, as at any initial height | CometBFT's commit: each of its votes has its own timestamp, which a vote group cannot hold. This is why a chain with vote extensions is refused |
| The source of the final state | The node's RPC, checked against the last header | CometBFT's databases: several backends, and the node's own formats |
| Earlier headers | One file for each height, read on request | In the genesis file: its hash would depend on how many each operator wants. A proxy to a CometBFT node: it would have to run for good |
| Where the marks are checked | At the pin and at the import, whichever comes second | Only in the replicas: they do refuse each used slot, but would sign later rounds of a height that the former chain may have committed |

## Failures and wrong guesses

- I asked the stopped node for the validators and parameters of the next height. A node without peers stays in block sync, and refuses that height. They now follow from the
  results of the last two blocks.
- A replica accepts requests for the height below the proven one, for late precommits. At height 1 that is no height. At a takeover it was the former chain's last, so a
  key without history would have signed there. `TestHeightsOfFormerChainAreClosed` covers it.
- The SDK's halt height commits the block and does not execute it, and a restart with the key would sign the next height at once. Hence the restart without the key.

## Result

`test/sdk/takeover.sh` moves four validators of an SDK chain with an open channel to a CometBFT chain, and relays transfers both ways before and after.
The first three new blocks took 6 s from the start of the processes, on one busy machine.
