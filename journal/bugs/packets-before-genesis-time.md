# A stranger filled a node's memory before genesis_time

**Found by:** a model that wrote none of the code, testing consensus and the network on 0.4.0 (consensus-4).

**Symptom:** 200 connections with new node keys, and 8 MiB on each, grew a waiting node from 56 to 2,652 MiB.

**Cause:** Peers connect at once, but the mesh's loop starts at `genesis_time`. Its queue had a limit for each node ID, and kept the packets of closed connections.

**Fix:** Until the loop starts, a closed connection leaves nothing in the queue, not even its own events. The limit on connections then bounds the memory.
Refusing connections until `genesis_time` would move all handshakes to the launch. A running loop keeps a closed connection's last packets, since it drains them at once.

**Test:** `TestClosedConnectionLeavesNoEventBeforeRun`.
