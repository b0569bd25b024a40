# A change took effect through a later command, and the audit record lacked its own (operator-8)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** A revocation failed while no replica answered. `check-stop` later delivered it, and no entry or gap showed it.

**Cause:** The change stayed in the admin home, every request carries that home's registry, and read-only commands name no invocation. Changes to stopped homes were never recorded.

**Fix:** A command stores its invocation beside the registry before it changes that. Any process reports such invocations to a replica before it sends the
registry, and deletes them afterwards. These are ordinary requests, so a replica of 0.4.0 records them. `check-stop` refuses to run beside an undelivered change.

**Test:** `TestChangeThatAnotherProcessDeliversIsAudited`.

**Cost:** One more durable file per change, and one directory listing per exchange.
