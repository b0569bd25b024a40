# Expected failure (race): the revoked administrator has replaced
"""Administrator alice is revoked while key holder b is stopped. b then runs alone, and alice's home replaces the witness through it.

CONTROL=1 lets b hear its peers first.
"""

from harness.native import *


def check():
    cluster = Cluster("main", ["validator"])
    a, b, w = cluster.replicas
    cluster.run_admin("signer", "credential", "admin", "alice", "--output", "alice")
    b.stop(signal.SIGTERM)
    require_within(lambda: cluster.run_admin("signer", "credential", "revoke", "alice", check=False).returncode == 0, 60, "the revocation", 1)
    if IS_CONTROL:
        b.start()
        cluster.run_admin("signer", "status", "--wait", "60s")
    stop_services([a, b, w], signal.SIGTERM)
    b.start()

    def has_answer():
        result = run_haltsafe("signer", "status", "--home", "alice", "--json", check=False)
        replica = json.loads(result.stdout)["replicas"][1]
        return replica["reachable"] or replica.get("refused")

    require_within(has_answer, 60, "an answer of b")
    run_haltsafe("signer", "replace", "w", "--home", "alice", "--output", "successor", check=False)
    a.start()
    require_within(lambda: all(replica["reachable"] for replica in cluster.get_status()["replicas"][:2]), 60, "answers of a and b")
    rows = json.loads(cluster.run_admin("signer", "credential", "list", "--json").stdout)["credentials"]
    is_replaced = any(row["name"] == "w" and row.get("revoked") for row in rows)
    return not is_replaced, "the revoked administrator has replaced the witness" if is_replaced else "the witness is unchanged"


run_check(check, 240)
