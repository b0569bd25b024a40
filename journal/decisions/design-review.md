# Design review of the whole tree

## Problem

The tree was written quickly, one package at a time, and nobody had read it whole. The review looked for duplicated
logic, files with two jobs, dead code, imports against the layering, stale documents, and bugs.

## Method

A model read the non-test, non-generated Go code of the main module, but not the tests or `experiments/`. Of the
changes that came after the reading, it saw most of the signer's and few others. The model also ran a duplicate finder,
`deadcode`, and a search for identifiers that only tests use.

It then followed the manual on loopback, with mistakes made on purpose: the signer's setup, a new chain, becoming a
validator, and every runbook but the upgrade. It fed the readers about 200 rewritten forms of the files that users edit
or import. It did not try the systemd units, stock nodes or several machines.

The tools found little. Of the duplicate finder's 60 top pairs, two were repeated logic, and the rest mostly import blocks
and struct tags. `deadcode` found nothing that tests do not reach. Every bug below came from reading or from use.

## Bugs found and fixed

| Bug | Found by | Fix |
|---|---|---|
| A witness's certificate could obtain every private key: the admin home answered a request for keys from any replica, and a replica could publish itself as a key holder | Reading `home.NewUpdate`'s "the caller checks" against its callers | Roles never change in a merge; `RestrictUpdate` drops a witness's requests |
| A witness could mark keys as removed, which deleted them on every replica and in the admin home | The same path | Removals are taken only from key holders and the admin home |
| The admin home sent keys to a replica whose certificate it had revoked | Reading | It checks the serial after the handshake |
| `key generate --chain-id "my chain"` put the key in every registry, and no replica could start again | Reading suggested an unusable key; trying it showed the rest | The registry applies the replicas' rule before it stores anything |
| During a halted migration, both clusters' status advised `key remove` | The promise check | The target shows its fence, and the source "migration in progress" |
| `genesis create` wrote files that no node could start from: a repeated account, an overflowing supply, a long name | Reading | It initializes the application in memory first |
| `tx address` printed the zero address for a key file without one | A rewritten file | Refused |
| A quoted integer in `node.toml` was refused | Reading | Accepted, with line numbers kept in errors |
| One timeout left a catch-up peer as the last choice until it disconnected | Reading | A prompt delivery clears it |
| A proposed block with an old height in its header was never marked invalid | Reading | Refused before validation |
| An unusable `--history` path was reported after the run, with no verdict | Reading | Checked at the start |
| Most RPC methods took the consensus mutex only to learn the height | Reading | `Backend.GetState`. Not measured |
| A node's status listed the replicas of two clusters under the same names; usage errors did not show the usage | Use | Both shown |

Ignoring every registry entry from a witness would have been simpler. It was rejected because a revocation that
reached only one key holder and the witness must still reach the other key holder.

Comparing the manual with the code found about ten stale statements, among them the rule for answering after a restart
and what a migration does during a halt. They are corrected.

## Structure

- Two converters of JSON numbers became one, driven by the target type. So did two batching sockets, four cancelable
  sleeps and three readers of scenario overrides.
- Commands are listed in one function, not registered by `init` functions.
- Removed: load sharding, which no caller used, and three methods that only tests called.
- Split: the checker's reader, catch-up's futures, gossip's selection helpers, and the node's progress checks.
- The replica's methods, such as `save` and `release`, now name what they act on.
- No import broke the layering, but the linter did not cover the migration planner or imports of the processes. It does now.

## Left

| Finding | Why it stays |
|---|---|
| `client` imports `app` for its view types, and with it Pebble's `vfs` | It already imports CometBFT's RPC client, which is larger |
| `catchup` imports `gossip` for `SplitBlock` | Same layer; a package for one type would add more than it removes |
| Sync, rename and directory sync are written in `store`, `app` and `configfile` | They differ in file system, temporary name and what must precede the sync |
| `chain.Address` and `transaction.Address` are two types | The application imports nothing of the engine, like any ABCI application |
| `execution` and `gossip` each list upcoming proposers | One needs reachability, and the other must work without it |
| An empty `node.toml` gives the defaults | Every key is optional; the node then has no seeds, which its status shows |
| A witness can still revoke certificates, or publish useless key entries | That costs availability, and lying replicas are outside the fault model |
| `key migrate` polls every 100 ms on new TLS connections, which took a third of a core while it waited out a halt | A longer interval would delay the handover when the power returns |
| A key that is not a validator yet shows as `CRITICAL` | The replicas cannot tell it from a validator without a claim. The manual says so |
| "Witness" is both the keyless replica and a validator that vouches for a node's height; "ask" is a noun of the halt proof | Both are field names of wire messages, and each page defines them |
