# `SignerKeysMissedBlocks` fired for old misses when a replica returned (operator-16)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** The alert fired 16 minutes after the last miss.

**Cause:** The rule took each replica's change before the maximum, and a replica's gauge is 0 until a node repeats its list.

**Fix:** A recording rule takes the last hour's maximum over all replicas first.

**Test:** A case in `test/admin/testdata/alerts.yml`.
