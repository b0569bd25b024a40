# CometBFT's client got no events long after a restart

**Found by.** A model that wrote none of the code, testing subscriptions across restarts.

**Symptom.** With five subscriptions, the first event came 81 s after the node served again.

**Cause.** At each refusal, that client pauses for a second and repeats all subscriptions, so the errors multiplied.

**Fix.** A node that is behind refuses a connection once. Later requests wait until it has caught up.

**Test.** `TestSubscriptionIsRefusedWhileCatchingUp`.
