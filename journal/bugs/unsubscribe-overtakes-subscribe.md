# An `unsubscribe` overtook a delayed `subscribe`

**Found by.** A model that wrote none of the code, as a lead.

**Symptom.** On a node that was catching up, a client sent `subscribe` twice and then `unsubscribe`. The last one failed, and events arrived once the node had caught up.
Its error was `method unsubscribe failed; see the node's log`, as for every `unsubscribe` before a node's first subscription.

**Cause.** A [delayed subscription](resubscription-backlog.md) entered the table only after its wait, during which later requests run. The removal also wrote to a nil map, and the server recovered from that panic.

**Fix.** The subscription enters the table before it waits. An `unsubscribe` ends the wait, and both succeed. A further repetition gets `already subscribed`, which CometBFT's client ignores.
Waiting in order was rejected: it would hold every other request of the connection, and the server would not notice its close.

**Cost.** A delayed subscription counts toward the limits of subscriptions.

**Tests.** `TestUnsubscribeCancelsDelayedSubscription`, `TestDisconnectRemovesDelayedSubscription` and `TestUnsubscribeBeforeFirstSubscription`.
