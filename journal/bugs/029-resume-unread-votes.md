# A resume went ahead without some nodes' votes

Found by a model that wrote none of the code, testing stock CometBFT keys. After a restore, a truthful resume signed slots
again beside a reference RPC that failed, a node that still replayed its log, or one that was rolled back.

**Cause.** The survey ignored failed references, exempted nodes that were behind, compared only the heights of two
inspections, and kept only the last one's votes.

**Fix.** Every node of the key and every reference must show the same round, step and number of votes twice in a row, above
the stated block. Votes from earlier inspections count.

**Tests.** `test/stock` `TestMockChain`: `ResumeNeedsVotesOfReference`, `ResumeWaitsForReplay`,
`ResumeWaitsForNodeThatIsBehind`. `chainwatch` `TestSurveyKeepsVoteThatNodeHasLostSince`.

**Cost.** A reference that is down, or a standby that is syncing, blocks a resume until it is repaired, replaced or
detached. A rolled-back node that catches up without replaying its vote still looks like one that never had it.
