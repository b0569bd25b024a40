# A congested validator banned its honest sentry

**Found by:** a model that wrote none of the code, testing consensus and the network on 0.4.0 (consensus-2).

**Symptom:** After 25 s on a thin uplink, a validator refused its only peer for a minute, and a chain that needed it stayed halted for 50 s more.

**Cause:** Its own acknowledgements waited in its uplink, so the peer sent no batches. That looks like withholding, and every disconnection by the mesh was a ban.

**Fix:** A reason that a slow link can cause, `mesh.ErrUnresponsive`, closes the connection without a ban. It covers missing batches and unacknowledged bytes.

**Cost:** A real withholder can connect again at once, and competes for a slot like any other peer. With a new node key it always could.

**Test:** `TestUnresponsivePeerIsNotBanned`.
