# Two blocks committed in an outage of an overloaded network (open)

**Found by:** one run of `scenarios/seventy-return.json` on `f676c41`, which is also the test.

**Symptom:** The first window without a quorum, 23 to 35 s, had commits at 28.8 and 32.6 s. The other three had none. There was no conflicting signature or fork.

**Cause:** Not confirmed. The host was saturated, at 0.12 blocks a second and a signing p99 of 1.9 s, and an overload lengthens the commit gate.
One run of `63a4a7d` on an otherwise idle host passed. The overloaded run was not compared with `2c8fdea`, so a regression is not excluded.

**Fix:** Not attempted.
