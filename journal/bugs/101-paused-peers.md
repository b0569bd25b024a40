# B101: paused peers look like an overload

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** With ten of 15 nodes paused, which held 29% of the power, the restarted rest took up to 46 s to commit on idle cores.

**Cause.** A paused process accepts TCP connections. Each unanswered handshake was a sample of queueing delay, and the median is by peer count.

**Fix.** Unanswered handshakes count only while the responsive peers hold no more power than they do, and form no quorum with the node. Ignoring every peer
that has sent no byte was rejected: an overloaded relay has sent none either, and recovery storms depend on that signal.

**Tests.** `TestPausedPeersWithLittlePowerAreNoOverload`.

**Cost.** In a real overload, a node that has reached its heaviest relays relies on the durations of finished handshakes and pings.
