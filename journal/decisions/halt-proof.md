# The halt proof

## Problem

A signer that has restarted may have been restored, and on a halted chain no claim can commit. It must learn from the other validators
how far it can have signed, without stalling a chain that needs it. Genesis is the extreme case: every validator asks at once.

| # | Simpler design | Schedule | Rule |
|---|---|---|---|
| 7 | A halt proof on a live chain | A disk-image clone collects attestations and signs beside the original | Attesters wait for a quiet period, and the claim must list the machine |
| 9 | Only a visibly restored key doubts its lock | Two keys roll back silently, and help to commit another block | Every halt proof restricts the key to nil prevotes |
| 10 | The grace path at more than 1/3 intact | One silent rollback completes a proof at a stale position | More than 2/3 |
| 11 | *Restored* is not durable | One more restart makes the signer look intact | It is in the first write |
| 12 | Fenced keys cannot attest, or attest their burns | Genesis; or recoveries one after another | They attest, and burns are apart from the mark |

## Dissemination

| Option | Messages for n askers | |
|---|---|---|
| Broadcast each nonce, answer each | n broadcasts, n² answers | Not built |
| Each validator attests the nonces that it has heard, and broadcasts that | 2n broadcasts, each with its own list | Not built |
| A collector batches nonces and attestations | 2n unicasts and 2 broadcasts a wave | Chosen |

`BenchmarkGenesis` starts 1,000 sessions and signers in one process, with no network delay. All are unfenced after 4.05 simulated
seconds, three of which are the quiet period, with 8 broadcasts in all and 21 unicasts per validator (11 since asks are half a wave apart).

The first version verified every bundle on arrival. That was 74% of the profile, and three of the four bundles could complete
nothing, because they were attested before the quiet period ended. An asker now counts first, and verifies only a bundle that would
complete a proof. CPU seconds for the whole benchmark, alternated on a busy 32-core machine:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Verify on arrival | 81.0 | 94.8 | 95.5 |
| Verify on demand | 32.1 | 36.4 | 33.4 |

The second version also resolves each author's index once, and limits how often a collector counts. Counting had been 7% of the first profile.
What remains is mostly the one batch of 1,000 signatures that each asker must verify.

A collector that publishes as soon as it has 2/3 could always miss the distant validators whose continuous state is needed. So it
publishes when the thresholds are met, and otherwise at the end of the wave.

## Congestion collapse at 1,000 validators

On 256 one-core machines, 1,000 validators never committed block 1. The halt proofs completed, but the lock proofs did not. Each asker gave
up on a collector by its own timeout and its own view of who was reachable. Slow relays therefore meant more collectors, each with its own
broadcasts, and every node received 0.8 MB/s. Vote gossip was overloading the relays at the same time. The benchmark above has no delay, and
could not show it.

`TestRecoveryConvergesOnCongestedNetwork` does: 40 validators, delays up to a second, a quarter of the payloads lost, and random views of
reachability. The runs are deterministic.

| Version | Both proofs everywhere | Broadcasts |
|---|---|---|
| Each asker walks the candidates alone; each bundle stands alone | no halt proof everywhere after 30 s | |
| Candidates pass asks to a better one; attestations add up; an answer extends its wave | 16.8 s | 155 |
| An ended wave no longer reopens | 25.5 s | 128 |
| A wave also lasts until a third has answered | 16.6 s | 81 |

The middle versions ended most waves with one or two answers, because a wave was shorter than the round trip, and only an answer could extend it.

## The node verifies, not the replica

A replica has no validator set but the one that its node gives it, so verifying there would stop no lying node. It would put 60 to 600
copies of the bundle through the loop that signs. The session verifies, and sends the replica the position and the nonce.

## Holes in the starting design

**One mark is not enough.** The design attests the highest mark of a majority read, for both sets of attestations. For the first set that
is right: the key has signed nothing above it. The second set needs the opposite, that the key *will* sign no more precommits in the round.
If only A has accepted a skip, B and W can still sign a precommit, and lock, after the attestation. An attestation therefore also has the
lowest mark of the majority. Test: `TestLockProofNeedsMajorityPastPrecommit`.

**Continuous is not a property of a key.** The source of a migration is continuous under its claim, and knows nothing of the next. An
attestation has one state for the claim in force at each of the two heights, and is made only at the asker's height.

**Whose attestation counts.** A cluster without custody of a height attested *restored*, with a stale or zero mark, and counted toward the two
thirds. A target that had only imported a key of 30%, with 6% Byzantine, then let a restored key of 4% sign twice. Such a cluster now counts for nothing.

## A signature above two marks

The design makes a key restored when the network shows its signature above a majority's marks. In a cluster of three that blames an innocent replica:
one was rolled back, and the other may only lag. With two replicas restored no majority is intact, so one restore could stall a chain that needs the key.

| Option | Objection |
|---|---|
| Attest as restored, but store nothing | A restart of the node forgets the evidence |
| Store the position, and count as restored while the mark is below it | After a halt proof, skips raise the mark past votes that the record never held |
| Store the position until another replica's record covers it | Chosen |

A third replica that was rolled back too adopts the position before a peer proof raises its mark, so it repairs nothing. Tests:
`TestThirdReplicaRepairsMissingSignature`, `TestRolledBackThirdReplicaRepairsNothing`.

## Smaller decisions

- The burn starts from the highest attested round, not from the asker's own. Any round that the attestations support is a valid bound.
- The session holds a prevote that is refused as nil-only for up to three waves. Passing the refusal on would waste the first round that can commit.
- If every validator has answered, the grace period is skipped: nobody is left to wait for. That halves the wait at genesis.
- The simulator showed two stalls in the lock proof. It required marks at H from validators that only start at H+1. And it adopted the
  highest polka although nobody was locked, so that a key could lock on a block that no node had stored.

## Checking the tests

I removed fifteen rules one at a time. The scripted tests noticed ten. Four had no test of their own: the quiet period, the replica's
nonce check, the first height of a claim, and the table check on acknowledgements. They have one now. The fifth survivor was a wrong
mutation, which changed nothing.

## An identity that the service could not read

A halt proof assumes one process per identity, and the platform's UUID is what a disk image does not copy. That file is normally readable
only by root, and the replica silently left it out. Under the shipped unit, a clone that listened on all interfaces could therefore have had its
original's identity. This was found by reading, and not reproduced.

| Option | Objection |
|---|---|
| Pass the file as a systemd credential | A second way to read it, which we could not test against sysfs |
| The unit makes it readable, and a replica warns if it is not | Chosen. Other local users can then read the UUID |

The unit has never been started under systemd.
