# Showing all of an operator's keys from one node

With two of three replicas dead the dashboard said "Live" in green. With a data center dark it showed no node down, and a missed block had no
reason. The page knew only the chain and its own node.

| Source for the other 119 nodes | Why not |
| --- | --- |
| The signer, which sees every node | A node's credential is for one key, and the signer is often what has failed |
| The peer table | Only relays are connected to every node |
| Periodic reports from every node to its cluster | 120 × 60 messages per period, watched or not |
| **Requests while a client polls** | Chosen: 60 requests and 120 answers per two seconds, from the watched node alone |

A page that is opened after a failure has never heard of the dead node. It infers one from the roles: every key needs a primary, and a
replicated signer implies a standby. A key without a node has no claim, so the chain does not say whose it is; it is listed everywhere and
counted where the owner matches.

In a halt no commit says who signs. Votes of the current round would mislead, since a key can prevote and then lose its signer. Statements,
which every node polls in a halt anyway, say whether each signer is ready.
