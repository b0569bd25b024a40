# A halt after a stock key's lease has expired needs an operator

**Found by:** a model that wrote none of the code, testing stock CometBFT keys.

**Symptom:** The key's node misses over ten blocks, another validator fails, and the node returns. Over two thirds are online, and
the chain waits for `signer resume --height`.

**Why no fix is possible:** Take two runs that halt in round 0 of height H, in which the reachable prevotes form no polka. The round
ends only with the key's nil precommit. In the first run no other copy exists. In the second, the key was recovered to another cluster,
whose node got the failing validator's last prevote, saw a polka, had the first election vote signed for the block, and was cut off. The
last holder, its nodes and a reference RPC see the same in both runs. Its nil precommit would be a slashable double vote in the second.

| Option | Result |
|---|---|
| The last holder keeps its lease while no commit shows another copy | The double vote above: `lease.pml`, `INCUMBENT_KEEPS_LEASE` |
| A longer lease | Only moves the bound, and delays every cold start as much |
| Elections only in round 0 of some heights, and the rest for the last holder | Not built. The halt can fall on such a height, and a copy on 2c8fdea claims in any round of every second height |
| Only nil election votes | A node takes no vote that it has not asked for, so no key could claim without its node's peer port |
| No claim without an operator | Leases could last for good, but every restart of a majority would stop the key until a command |

**Test:** `test/known/stock_expired_lease.py`.
