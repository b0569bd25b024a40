# A search by hash gave a match below its `first_height`

**Found by:** a model that read the code.

**Cause:** The search collected its matches, and then raised `first_height` to the store's base. A block that was pruned in between stayed among the matches, and a query that named its height was not refused.

**Fix:** The search reads the base once at its end, drops the matches below it, and checks the query's heights against it again.

**Test:** `TestSearchByHashOmitsMatchThatIsPrunedMeanwhile`.
