# A replica that misses the launch cannot form a majority in a halt

**Found by.** A model that wrote none of the code, from a set-up error of an older reproduction. Its replicas start up to 5 s apart, and 2 of 22 launches halted.

**Symptom.** Two replicas launch a chain that needs their key. One of them fails as the third starts. The chain stays halted with two of three replicas connected, and the status advises `confirm-moved`.

**Cause.** The first claim lists only the two. A replica that no claim lists counts as moved, since a clone on another machine looks the same, and a halted chain cannot commit its claim.

**Open.** No fix was tried: it would change the fence against clones. The chain resumes when the second replica returns.

**Test.** The expected failure `test/known/replica_absent_at_launch.py`.
