# One message of routes hung a node

**Found by:** a model that wrote none of the code, testing consensus and the network on 0.4.0 (consensus-1).

**Symptom:** A peer without stake announced and withdrew 100,000 routes with one validator prefix. Every node that got the message stopped all mesh traffic.

**Cause:** The table listed all routes of a prefix, and read that list for each changed route: quadratic work. Withdrawn routes did not count towards the peer's limit.

**Fix:** The list holds only the routes that the node itself announces, of which there are at most nine, so the work is linear. A message with more
routes than an honest node sends in one is refused.

**A second fault**, from the same model's leads: eight invented routes of a validator keep a later real one from being announced, and the reverse path of a flood
was a field of the route. Attestations then never reached a restarted node beyond its own peers. Reverse paths are now kept apart, by the full address that the flood proves.

**What remains:** A peer can still change routes as fast as its link allows. Invented routes can still keep claims and evidence from a proposer that has sent no flood.

**Tests:** `TestRoutesWithOnePrefixLeaveShortLists`, `TestAnswerReachesNodeThatInventedRoutesKeepOut`.
