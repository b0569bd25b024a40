# `signer replace` through a replica that hears no peer

**Problem:** [A revoked administrator](../bugs/revoked-administrator-at-returning-replica.md) could replace a replica through one that had missed her revocation. That replica cannot tell
this from the case that the command exists for: both peers are lost, and the administrator is valid. It receives the same messages in both.

| Option | Result |
|---|---|
| Hold the replacement until any peer answers | Not built: she starts her successor, and that is a peer |
| Hold it until both peers are replaced | Not built: she runs the command twice |
| Store it, and undo it when a former peer shows her revocation | Not built. The thief of a replaced home could claim a revocation too, and an undo would have to lower entries that only grow |
| Name the issuer in each entry, so that peers reject hers | Not built: replicas of 0.4.0 would drop the field, and the isolated replica would stay under her control |
| A confirmation on the replica's machine, in every cluster | Not built: it changes the runbook for operators who have never handed out an admin home |
| **That confirmation, if the replica knows several administrators** | Chosen |

Such a replica holds every update that adds a replica's or an administrator's certificate, or changes an address, until it hears a peer or finds `config/confirmed-SERIAL`.
A peer counts only if the replica knows its certificate, or has dialed it at a stored address. Her successor may connect, so that no vote depends on this rule, but its registry is held like hers.
The dialed address lets a replica catch up after both peers were rotated in its absence.

## Costs

- With several administrators, the loss of two replicas takes one more step, and the first `signer replace` fails after 15 s.
- A replica that has missed the replacement of every running peer, at new addresses, [takes no change](../../test/known/unknown_successor_needs_confirmation.py) until a known peer returns or the operator confirms.
  A model that tested this change found that the error then wrongly told the operator to start a peer, and that the runbook lacked the step. Both are corrected. The refusal stays: a revoked administrator can start two successors too.
- With one administrator, a rotated copy of that home and the passphrase [still replace a replica](../../test/known/rotated_administrator_replaces_replica.py). So does someone who can listen at a stopped peer's address. Both have the keys already.

**Tests:** `TestRevokedAdministratorReplacesNoReplicaThroughIsolatedOne`, `TestConfirmedAdministratorReplacesBothPeersOfLastReplica`, `TestReplicaCatchesUpFromPeersThatWereBothRotated`.
