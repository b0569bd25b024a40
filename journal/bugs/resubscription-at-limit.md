# A client at its limit of subscriptions lost its events after a restart

**Found by.** A model that wrote none of the code.

**Symptom.** After a node's restart, 9 of 12 CometBFT clients with five subscriptions, the default limit, fell behind for good. None with four did.

**Cause.** `subscriptionTable.add` tested the limit before it tested for a duplicate. That client ignores `already subscribed`, but answers any other error with a pause and a repetition of all its subscriptions, so the errors multiplied.

**Fix.** The test for a duplicate comes first.

**Test.** `TestRepeatedSubscriptionAtLimitIsAlreadySubscribed`. The original script passes.
