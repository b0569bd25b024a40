# Status claims only what it has fresh evidence for

**Problem.** Status gave these false reports on 0.3.0:

| Report | Cause | Fix |
|---|---|---|
| A CometBFT key signs, while ten commits lack it | A slow poll verifies up to 11 heights with two requests each, and the last observation stayed in force meanwhile. After 10 s it looked like a halt | A view is stale 6 s after the RPC named its height. The key is then unknown |
| `signer resume --height 32`, with the chain at 67 | The same view | A stale view gives a fence without a command |
| Signing survives any loss, with the standby 40 blocks behind | Any connection counted as a spare | A spare needs a node that is known to be current |
| "ready", while writes fail | The preallocated log keeps working on a full disk, and other errors were only logged | The replica reports its last failed write |
| "NOT SIGNING. 1 of 1 keys can sign" | The verdict came from severities, and the count from fences | Both come from one phase per key |
| `signer recover` for the cluster's own key | The fence used a claim from below the key's mark | Such a claim is stale, and the remedy is a caught-up node |
| Critical after a rotation | Every key with a mark was expected to sign | A key without power or a node is inactive |

**Results,** from one run each on one machine. With an RPC delay of 3 s, 0 of 10 reports were wrong. A standby that was
40 blocks behind was named, and no redundancy was claimed.

**Rejected, by reasoning.**

- Clearing `IsHalted` for a stale view. Guards read it as a reason to refuse, so that would have weakened them. `IsStale` changes no signing decision.
- Judging a Haltsafe node by its reports. It sends none in a steady state, and asks one key holder at a time. A key holder that has every node of the key counts as current instead.
- Probing the disk with a temporary file, which would race with copies of the home.
- Letting `key remove` ignore a signed claim when the known claims are stale. A target in mid-migration without a node looks the same, so it still refuses, with the true reason.

**Limits.** A replica of 0.3.0 reports no age, so its view counts as fresh. A responsive but isolated node looks like a halted
chain, unless another RPC or the mark refutes it. A jailed key without a node cannot be told from a rotated one, so both [now give a warning](maintenance-and-monitoring.md). A replica's
metrics and `/readyz` share predicates with the status, but not its phase, which needs the replies of all replicas.
