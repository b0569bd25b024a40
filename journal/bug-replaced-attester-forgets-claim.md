# Replaced and added replicas lacked an attester's pending claims

**Found by:** a model that wrote none of the code, checking the fix for attesters that migrate.

**Symptom:** After the attesters had replaced their replicas one at a time, a restored source proved a halt beside the target of its
handover, and both signed. After `signer grow`, the two new replicas lacked the claim as well.

**Cause:** Only a peer proof carried the attester's state between replicas. A new machine is admitted by a claim, without one.

**Fix:** A replica sends its pending migration claims to a peer on each new link, which precedes the peer's admission, and again when it
confirms the peer as a member. The peer logs them like a delayed challenge, unless they belong to another genesis. spec/attester.pml
already lets a challenge reach any replica at any time, but does not model admission by a claim.

**Tests:** `TestReplacedReplicasKeepPendingClaim`, `TestAddedReplicasKeepPendingClaim`, `TestConfirmedPeerReceivesMissedPendingClaim`,
`TestPendingClaimOfAnotherGenesisIsIgnored`. `TestRestoredSourceStaysFencedAfterAttesterHasReplacedReplicas` runs the real binary.

**Cost and alternatives:** Peer frames have one more optional field, which 2c8fdea neither sends nor reads. Sending the whole state was
rejected: its merge contests rival first claims, and claims that a lagging peer lacks.

**Limit:** Admission does not wait for both peers. A replacement whose only reachable peer has missed the claim lacks it until the third
replica returns, like the fault model's restored replica whose only reachable peer lags.
