# Commands wrote to leftover homes

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** With no route to the replicas, `revoke` and `key remove` changed the unused homes beside the admin home and succeeded. The next
status deleted a signing key.

**Cause:** No answer was taken for a stopped cluster, and the guards saw an empty status.

**Fix:** Commands with guards never use stopped homes. The others stop doing so for good once the admin home has reached a replica that runs
from another host or path, and say so when they do.

An admin home that has never reached a replica cannot know of copies. So it uses stopped homes only if it can bind every address,
or with `--offline`. Relying on a refused connection failed, because a firewall refuses too.

**Tests:** `TestCommandsWithoutRouteLeaveLeftoverHomesAlone`, `TestStoppedHomesWithoutRouteNeedOfflineStatement`.

**Cost and alternatives:** `remove`, `revoke`, `rotate` and `detach` need a running cluster. Copies that are all stopped learn a change from the
next command. Probing the logs' locks was rejected, because it races with a starting replica.
