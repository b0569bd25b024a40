# What a reference RPC may grant

A reference RPC stood in for `signer resume`, and granted ten heights to any cluster with intact logs. But `resume` also
carries the operator's statement that no other copy runs. A cluster that had been down while its key was imported elsewhere
came back during a halt, got a lease beside the new holder's, and the two prevoted differently on real CometBFT.

Requiring that all commits above the mark lack the key closes that case, but still grants heights at which another copy can
claim. So the grant is now only what the cluster would have had without its restart: the ten heights after the key's last
verified commit, and only if its own mark is above that commit. A lease that had expired, and a chain with fewer than two
blocks, need the command.

The reproduction passed three of five runs on the faulty code. It was not kept, but that code shows a race. It refused the grant if any
RPC showed a vote above the cluster's mark. So the fault needed a last commit without the key, and an inspection before the new holder's
first prevote. `TestMockChain`'s `ReferenceGrantsNoLeaseOfSuccessor` fixes both conditions, and fails in every run with the former rule.

**Later:** The grant [was deleted](../bugs/reference-rpc-resumes-clone.md), with its tests, because a clone has the same logs.
