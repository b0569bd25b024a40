# A member with a hung disk kept the third replica fenced in a halt

**Found by:** the seeded test that runs each command on a chain under faults.

**Symptom:** After `confirm-moved`, both key holders had a halt proof, the disk of one hung, and the witness stayed fenced. The chain did
not resume in two minutes.

**Cause:** A node asked for no halt proof once two members seemed able to sign, and left the third to a peer proof. A moved replica gets
none.

**Fix:** In a halt, a replica that has waited 5 s for a peer proof gets a halt proof, as it would beside a dead peer.

**Tests:** `TestLastReplicaGetsHaltProofBesideStalledMember`, and seed 3 of `TestEveryChainCommandKeepsItsRulesUnderFaults`, where it is a
race.

**Cost and alternatives:** A replica that has moved, or is cut off from one peer, now causes proof requests during a halt. The first guess
was that a peer proof needs the hung disk. Tests without a move passed on the old code, and so refuted it.
