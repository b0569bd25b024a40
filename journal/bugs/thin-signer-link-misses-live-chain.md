# Many keys on a thin link missed every block of a live chain

**Found by:** a model that repeated the test of [a thin link in a halt](thin-signer-link-in-halt.md) on busy cores. It is open.

**Symptom:** With 100 keys and replica links of 5 Mbit/s, 3 of 34 launches were not ready after 3 minutes, before any fault. The script discarded the error of the first two.
In the third, the other validators committed 174 blocks, and no quorum that one of them recorded had a precommit of those keys. Their node had 49,700 unanswered requests, while one key holder signed 26,800 too late.
The keys claimed eight times. Each key holder was fenced once with `a peer has registered a later incarnation of this replica`, without a clone or a restart.

**Cause:** Not confirmed. The keys missed the first two blocks, and a key that is absent from commits claims again. The claims, their proofs and the repeated requests probably kept the link full,
as [proofs alone once did](signer-link-full-of-proofs.md). No fix was tried, and 0.4.0 was not measured.

**Test:** `test/known/thin_signer_link_in_halt.py` reports it as a second symptom, and is a race.
