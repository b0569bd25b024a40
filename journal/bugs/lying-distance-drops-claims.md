# A peer that lied about its distance kept claims and evidence from the proposers (K78)

**Found by:** a model that reasoned about the routes. [A test with real routers](../../test/known/lying_distance_test.go) now shows that two such peers take both paths of a message.

**Symptom:** A claim or evidence committed only once a validator nearer than the liars proposed. The key stayed fenced until then, and evidence could expire.

**Cause:** Nothing proves a distance, and those items travelled only toward the next proposers.

**Fix:** A node broadcasts its items once 8 blocks in a row have committed none of them, and again after 16, 32 and each further 64. The feeds cross any path of correct nodes.
A backlog that still drains causes no broadcast. Random detours would not help, since each honest hop is attracted again. Periodic floods of all validators would prove paths, but cost every live chain quadratic traffic.

**Test:** `TestBroadcastItemsThatDoNotReachProposers`. It replaces the mesh with a function, so the fix was not run against lying processes.

**Still open:** Liars can delay an item by about 9 blocks, and make the monitor show nodes as down. A node that is really down looks the same, so the monitor would broadcast throughout each outage.
