# A thin link to the signer stayed full of proofs, and no key signed

**Found by:** a model that was measuring the pace, with a new layout of 200 validators whose links, the signers' too, carry 20 Mbit/s with 1% loss.

**Symptom:** On real processes the chain reached height 165 without one precommit of the operator's 60 keys. In virtual time with `--charge-start`, each key holder received 19.3 Mbit/s
until the run ended at height 76. A key holder that signs needs 2.8.

**Cause:** The first blocks carry 200 claims, so their proofs have 60 kB, and the replica fell behind. It asks three keys for a missing proof, but also every node that repeats its request after 250 ms.
So all 120 nodes uploaded the proof of each height, of 32 kB, which delayed the next one beyond 250 ms too. Any delay of that length could start it.

**Fix:** After two uploads without a signature, a node that uploads only on demand pauses between them, for 1 to 12 s. The four uploaders of a replica never pause. In virtual time, all keys then
signed from height 28 on, after 39 s (one run).

A limit at the replica was not built. It cannot tell a node that withholds a proof from one whose upload is queued, so the nodes of other keys could use up that limit.

**Test:** `TestNodePausesUploadsThatBringNoSignature`.
