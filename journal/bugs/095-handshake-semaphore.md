# B95: one connection blocks all handshakes

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** A peer sent TLS key update requests and read nothing. For 80 s the node neither accepted nor dialed a peer.

**Cause.** A handshake released the shared semaphore while it read, but not while it wrote.

**Fix.** It releases the semaphore in both.

**Tests.** `TestConnectWhileAnotherHandshakeBlocksInWrite`.

**Cost.** None.
