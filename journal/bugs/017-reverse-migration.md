# Migrating back reported success, and was then undone

**Found by:** a model that wrote none of the code, testing interrupted migrations.

**Symptom:** The forward claim committed after the halt, and moved the key to a stopped cluster.

**Cause:** The plan looked only at committed claims.

**Fix:** It waits for a signed successor to commit, and then moves the key back.

**Tests:** `TestMigrationBackWaitsForPendingClaim`.
