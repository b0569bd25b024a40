# What existing signers do, and why this one differs

This entry rests on the project's survey of source code, documentation and issue threads, and on
its trial runs of Horcrux 3.3.2 and CometBFT's FilePV. The other signers were read, not run.

## The common design

CometBFT's FilePV, tmkms, Horcrux, SignCTRL and Cosmos KMS all keep a high-water mark per key: the
highest height, round and step signed so far. They refuse anything lower, and anything different at
the same position. That is enough for one process with one disk that never goes back in time. An
operator with two data centers has none of those three.

| Gap | What happens today | Consequence for Haltsafe |
|---|---|---|
| The mark is not durable when the signature leaves | FilePV omits the directory sync, tmkms never syncs, and Horcrux writes from a background goroutine | One function releases signatures, and only after a majority has synced the record |
| A sync per vote is slow | With 60 keys at once, FilePV's p99 was 39 ms | One log for all keys, one sync per batch |
| One key per chain and process | 60 validators need 60 deployments | A cluster serves all of an operator's keys |
| Failover needs a leader | Horcrux gave no signature for 1.2 to 2.4 s after its leader was killed, and for 5 s or more when it froze | No leader: primary and standby both ask, and any majority answers |
| Old state is believed | Every one accepts a stale file; tmkms and Horcrux read a missing one as height 0. A Horcrux cluster restored from an older copy signed 60 of 60 conflicting votes | Every start may be a restore. A replica is fenced until its peers or the chain prove what it may sign |
| The mark knows nothing of the lock | A standby may prevote another block in the next round, since the position rises. If over a third of the power does, two blocks commit with no duplicate vote | The record carries the lock, and each replica applies the locking rule |
| Refusal can stall the chain | A round ends only after more than 2/3 have voted in it | The signer hands back issued votes and certificates, and a key that must not vote can sign a skip |
| Migration copies files | Nothing shows that the source has stopped, or that it stays stopped after a restore | Custody is a claim on the chain |

CometBFT's `double_sign_check_height` and Lighthouse's doppelganger protection look for the key's
recent signatures before they start. The first cannot see the height in progress, and on a halted
chain its window never passes. The second costs 12 to 20 minutes and is best effort. Silence is not
proof, so neither can serve a chain that needs the key in order to resume.

## Outside Cosmos

Ethereum's and Tezos's signers are stricter about storage. Web3Signer keeps its records in a shared
PostgreSQL database, Signatory can use conditional writes in a cloud store, and Dirk batches
synchronous writes for many keys. They show that durable before release and many keys per process
are practical. A shared database only moves the problem, though: it must itself survive the loss of
a site, and restoring it rolls every key back at once.

Horcrux and Dirk split the key with threshold signatures, so that one stolen machine reveals
nothing. We give that up. Two replicas hold the whole key, encrypted at rest, and the witness holds
none. In exchange a signature needs no interactive protocol: the acknowledgements cross in flight.

## Interchange formats

The Cosmos state files name no public key, carry no checksum and record no lock. They also disagree
in small, dangerous ways: tmkms numbers the steps from 0 and the others from 1, so a copied
precommit reads as a prevote and can be signed again; Horcrux has two state files per cosigner, and
the truth is the maximum over all of them. An import must therefore be told the source format, the
chain and the key, and must not guess.

Ethereum's EIP-3076 is the mature format, and its test suite is a list of what goes wrong. We take
over its rules: bind the file to a chain, merge repeated and unordered records by maximum, never
lower a mark, apply all or nothing, allow a repeat only for identical signed bytes, and publish test
vectors. It lacks an integrity check, has no counterpart of the Tendermint lock, and cannot show
that the exporter has stopped. Our export carries the lock and retires the key first.

## Why a chain of our own

The privval protocol carries a vote and nothing else: no proof that would justify releasing a lock,
no way to return earlier votes, no skip, and a timestamp from the node's clock that makes two nodes'
votes differ. Behind it, a signer can prevent double signatures, and ours does so for stock CometBFT
nodes. It cannot also prevent the fork above or resume a halted chain after a restore. Those need
the engine's cooperation, so the engine is part of this project, while headers, commits and the RPC
stay CometBFT's so that existing clients keep working.
