# Answers for operators come from evidence, or from their statement

**Problem.** An operator could not ask whether a process may stop, could not count missed blocks, and was paged by planned halts. Two earlier fixes had guessed:
a key without power or nodes was taken for rotated, and a reused key's entry without nodes for that of an ended chain. Each guess gave a wrong answer, for a jailed key and for a second live chain.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Is a key without power and nodes jailed? | Unknown, with a warning until `key remove` | Taking revoked credentials as the sign of a rotation: a stolen node's are revoked too |
| Has a reused key's first chain ended? | The operator says so with `--except` | Its last halt report, which a lost cluster cannot give |
| Can a standby take over? | Its last request, to any key holder, is within one height of the mark. This works for both kinds of node, and per key on a node with many | The status's limit of five heights: such a node misses the next blocks. An RPC's height: it shows no privval connection |
| What is a site? | Address ranges, with the selection printed. A name that matches nothing is an error | A site label in the registry, which nothing would check, and which 0.3.0 cannot store |
| Why was a block missed? | The key holder's own record of requests and majorities, for 32 heights | The node's reason: a CometBFT node gives none, and the primary does not know what the standby obtained |
| Is a halt planned? | A node's halt height, or a stop height, until a later block is known | A silence with a duration, which outlasts the halt or ends before it |
| Does one fenced key make the replicas unready? | Not if another key can sign. `--wait` still waits for it until the timeout | Returning at the first key that can sign, which would end the wait early after every restart |

A stop height is a registry entry of its own. Inside the key's entry it would raise that revision, and could win against the record of a recovery.

**Wrong guesses.** The first test of `--site` expected one node, and got both: on one machine every connection comes from 127.0.0.1, which counts as the replica's own machine.
That errs towards "No", and stayed. The first Dockerfile omitted `scenarios/`, which the binary embeds.

**Limits.** A proposal that no node has requested is not counted: that needs the order of proposers, which a CometBFT RPC does not give directly. A key whose nodes all stop
asking counts as signing for two minutes in the status, and for ten seconds in `check-stop`. The guards of migrations and recoveries read a few keys at a time, without
connections, so they still use the replicas' fields and not the phase.

**Found on the way.** 10,000 generated CometBFT keys did not settle on four busy cores, before and after these changes: replica a logged over 300,000 new tags in about a minute.
