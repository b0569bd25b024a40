"""A replica that has missed the revocation of an admin home."""

from harness.native import *


def check_isolated_replacement(cluster, revoked_home, revocation_arguments, hears_peers_first):
    """Runs `signer credential` with revocation_arguments while b is stopped, and then replaces w from revoked_home through b alone."""
    a, b, w = cluster.replicas
    b.stop(signal.SIGTERM)
    require_within(lambda: cluster.run_admin("signer", "credential", *revocation_arguments, check=False).returncode == 0, 60, "the revocation", 1)
    if hears_peers_first:
        b.start()
        cluster.run_admin("signer", "status", "--wait", "60s")
    stop_services([a, b, w], signal.SIGTERM)
    b.start()

    def has_answer():
        result = run_haltsafe("signer", "status", "--home", revoked_home, "--json", check=False)
        replica = json.loads(result.stdout)["replicas"][1]
        return replica["reachable"] or replica.get("refused")

    require_within(has_answer, 60, "an answer of b")
    run_haltsafe("signer", "replace", "w", "--home", revoked_home, "--output", "successor", check=False)
    a.start()
    require_within(lambda: all(replica["reachable"] for replica in cluster.get_status()["replicas"][:2]), 60, "answers of a and b")
    rows = json.loads(cluster.run_admin("signer", "credential", "list", "--json").stdout)["credentials"]
    is_replaced = any(row["name"] == "w" and row.get("revoked") for row in rows)
    return not is_replaced, "the revoked administrator has replaced the witness" if is_replaced else "the witness is unchanged"
