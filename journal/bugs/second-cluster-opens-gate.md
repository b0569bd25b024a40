# A second cluster keeps the commit gate open

**Found by.** A model that wrote none of the code, testing signer outages.

**How it showed.** A node had credentials of two clusters, around a migration. The signing one died, and a block in flight was applied 20 s later.

**Cause.** On a stalled chain, a fenced key states `CanVote`, in order to take part in halt proofs. A prepared target or a retired source passed for such a signer.

**Fix.** A cluster no longer counts if both the latest claim and the one in force name another. It counts again as soon as it has a handover, a later claim
or an order to recover the key, so a migration or recovery in a halt proceeds as before.

**Test.** `TestOnlyClustersThatHaveOrTakeCustodySpeakForKey`, and `TestFormerSourceDoesNotHideOutageOfSigner` through the binary.

**Cost.** None. Until a key's first claim names its machines, a few blocks after it starts to sign, either cluster still counts.
