# With a stale address book, a node dialed its seed only after minutes

**Found by:** a model that wrote none of the code, testing consensus and the network on 0.4.0 (consensus-6).

**Symptom:** After 250 followers had come and gone, validators that restarted at new addresses needed 90 s or more to resume, although their seed ran.

**Cause:** The interval between dials of seeds was a second for each entry of the book, even for a node without peers.

**Fix:** With under three peers, a node dials a seed every 1.5 to 4.5 s.

**Test:** `TestDialSeedSoonWithStaleAddressBook`.
