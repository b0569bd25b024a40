# Commands that cannot strand a key

## Problem

Operators' trials of the first release ended badly in five ways. `signer replace a` with b dead revoked a and stopped every
key. `key remove --yes` destroyed a signing key, and the next backup overwrote its last copy. A backup held the
authority's key in the clear, so it could lock out the administrator and fetch every key. A witness could revoke
certificates. The status said "ready" with all nodes dead, and "NOT SIGNING" when only its own certificate was revoked.

## Ending an old backup's power

Encrypting new backups is not enough, because old ones exist. Rotation has to make the authority's key worthless.

| Option | Why not |
|---|---|
| A new authority at each rotation | All 120 nodes need new files at the same moment |
| Accept only registered certificates | Issuing would need running replicas, and a replica restored from before a rotation would lock out the current administrator |
| Register serials only | Whoever has the authority's key chooses the serial |
| **Registered with its TLS key, or approved by a current administrator** | Chosen |

A certificate carries the chain of approvals back to the first administrator, so a stale replica still finds one that it
knows. Registries of the first release have no TLS keys. The first rotation learns them from the open connections, and
refuses while a valid certificate is not connected, because it would invalidate that one.

The admin home's TLS key stays unencrypted, so that `status` and `attach` need no 0.9 s of scrypt. That key alone could
fetch private keys from a replica, so such a request now carries a signature by the encrypted authority. Writing this
showed a second route: a replica accepted a new certificate from any authority, and would then have trusted that one.

## The witness

Ignoring its updates is one line, but loses a revocation that only b and the witness stored if b then dies. So the
administrator signs the registry that it sends to the witness, and the witness relays only that.

## Refusing and repeating

Every check runs before the first write. A home under construction carries a marker, cannot be opened, and may be
overwritten, which makes `init`, `replace`, `restore` and `grow` repeatable by one mechanism. A temporary directory and a
rename would not work on a mounted volume.

A first draft let a repeated `key generate` tell the replicas again that the key had never signed. A restored admin home
would have made that false, so an interrupted generation now continues as an import.

A reset under the same chain ID keeps the marks. Votes do not name the genesis, so lowering a mark is a double signature.

## Status

"Ready" answered two questions. `--wait` needs "are the replicas done", also before any node exists. A person needs "do
the keys sign". They are now separate fields. A replica counted as running for a second after its death, because its
peers had heard it recently; the status now also requires an open connection.
