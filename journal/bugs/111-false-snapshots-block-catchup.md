# False snapshot offers blocked catch-up

**Found by:** a model that wrote none of the code, testing consensus and peers.

**Symptom:** A peer without stake listed ten snapshots and never proved them. A validator that fell six blocks behind
stayed there for minutes, and the chain halted.

**Cause:** One goroutine both fetches blocks and tries offers, each with timeouts of 16 to 256 s. The skipping of a
backlog had the same fault.

**Fix:** The search for a snapshot ends once the height advances or any peer delivers the next block with a valid
commit. A peer's mere claim does not end it, or a liar could prevent every restore. Peers prove their offers
concurrently, a second apart. A backlog is skipped only for an offer that was proven beside the blocks, and its download
gets twice the time that the blocks would take.

**Test:** `TestFalseOffersDoNotDelayBlocks`, `TestFalseOffersDoNotStopABacklog`,
`TestFalseOffersDoNotHideATrueSnapshot`.
