# No threshold keys

**Problem.** A key holder has whole keys, so whoever reads its memory has them. Horcrux splits each key among its cosigners, and its users ask for the same.

**Decision.** Not in 0.4.0, for three reasons.

- A threshold signature took 553 µs in a prototype, against 21 µs for a plain one. At two votes a second, 10,000 keys would need 11 cores instead of 0.4.
- A lone replica could no longer veto. A cluster that replaces another vetoes with the consensus key, which one running key holder can do today. With shares, that needs a quorum,
  and the veto matters exactly when there is none.
- No audited Go library for threshold ed25519 was available, and an own implementation would guard every key.

Keys that Horcrux has split can still be imported, from a threshold of their shards. [Signer security](../../docs/operating/signer-security.md) says what a stolen key holder reveals.
