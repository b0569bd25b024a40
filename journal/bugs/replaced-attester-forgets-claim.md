# Replaced and added replicas lacked an attester's pending claims

**Found by:** a model that wrote none of the code, checking the fix for attesters that migrate.

**Symptom:** After the attesters had replaced their replicas one at a time, a restored source proved a halt beside the target of its
handover, and both signed. After `signer grow`, the two new replicas lacked the claim as well.

**Cause:** Only a peer proof carried the attester's state between replicas. A new machine is admitted by a claim, without one.

**Fix:** A replica sends its pending migration claims to a peer on each new link, which precedes the peer's admission, and again when it
confirms the peer as a member. The peer logs them like a delayed challenge, unless they belong to another genesis.

That first fix left a replacement whose only reachable peer had missed the claim; with four such attesters, the source still got its proof.
So a new or restored log now records which peers it has not heard. Until both have sent their claims, or given a peer proof, the replica
attests at best as restored, and signs no migration. Restored power completes no proof beside the third that has not stored the claim.

**Tests:** spec/attester.pml with `REPLACEMENT` and `GROWTH`, `TestReplacedReplicaBesideLaggingPeerAttestsAsRestored`,
`TestNewLogAwaitsPendingClaimsOfBothPeers`, `TestReplacedReplicaAwaitsPendingClaimsOfAbsentPeer` (real binary),
`TestReplacedReplicasKeepPendingClaim`, `TestAddedReplicasKeepPendingClaim`, `TestConfirmedPeerReceivesMissedPendingClaim`,
`TestPendingClaimOfAnotherGenesisIsIgnored`. `TestRestoredSourceStaysFencedAfterAttesterHasReplacedReplicas` runs the real binary.

**Cost and alternatives:** Peer frames have one more optional field, which 2c8fdea neither sends nor reads. Sending the whole state was
rejected: its merge contests rival first claims, and claims that a lagging peer lacks.

A cluster with one new log and one absent replica signs as before, but counts as restored in a halt and cannot migrate, until the absent one
starts or is replaced. Its status says so (`TestReplicaThatAwaitsPendingClaimsIsReported`), and that of a waiting signer names restored attesters.
Making admission wait was rejected: it would stop the key on a live chain. Limiting a handover to the heights of its
storage proof would also cover an attester that loses the logs of a majority, which the fault model counts as restored. It was rejected
again, because most handovers would need a renewal at their third block.
