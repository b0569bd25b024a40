# The refusal named too high a replay_check_height

Found by a model that wrote none of the code, testing the transfer of transaction hashes.

Every node had pruned block 1 under an earlier release. A new node then named height 173, although its peer had all hashes
from 2. With that setting, a transaction of height 105 executed again.

Cause: a node asked only from the start of a gap, so one unobtainable block hid all later ones.

Fix: if no peer has the start, the node bisects for the first record of a peer that has the end, and copies from there.
That first fix still named the end of the whole gap while the copy ran or no peer answered. The refusal now names a height only
after every connected peer has answered that it lacks the block below. A peer that is busy or still copying says so instead.

Test: `TestRefusalNamesOnlyBlocksThatNoPeerHas`, `TestCopyingPeerDoesNotAnswerThatItLacksABlock`, and
`TestNamedReplayCheckHeightExposesNoRecordedTransaction` through the binary.

Cost: one more request per peer in each attempt at an unobtainable gap. The operator of a node without peers, or with peers of an
earlier release, must check the other nodes.
