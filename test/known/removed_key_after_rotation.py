"""After `credential rotate admin`, the backup that `key remove` demanded cannot bring the key back."""
from harness.native import *


def check_recovery():
    cluster, target = Cluster("main", ["validator"], 1), Cluster("next", [], 1)
    network = Network([cluster, Cluster("other", ["other0"], 1)], {"validator": 1, "other0": 99})
    network.start_chain()
    network.nodes["validator"].stop()
    cluster.run_admin("signer", "backup", "--output", "removed.backup")
    removal = ["key", "remove", "validator", "--yes", "--backup", "removed.backup"]
    require_within(lambda: cluster.run_admin(*removal, check=False).returncode == 0, 60, "the removal", 1)
    if not IS_CONTROL:
        cluster.run_admin("signer", "credential", "rotate", "admin")
    network.nodes["validator"].start()
    run_haltsafe("signer", "restore", "removed.backup", "--home", "removed")
    result = run_haltsafe("signer", "recover", "validator", "--home", "removed", "--to", target.admin_home, "--credentials", ".", check=False)
    return result.returncode == 0, f"signer recover printed {result.stderr!r}"


run_check(check_recovery)
