# Expected failure (race): [1-9]\d* slots were signed twice
"""The only validator loses its disks, and its operator falsely states that the chain has no block."""
from harness.native import *


def check_statement():
    cluster = Cluster("main", ["validator"], 1)
    network = Network([cluster], {"validator": 10})
    run_haltsafe("signer", "backup", "--home", cluster.admin_home, "--output", "admin.backup")
    network.start_chain()
    stop_services(network.list_services(), signal.SIGTERM)
    os.rename("main", "lost-disks")  # Only find_double_signatures reads this directory.
    shutil.rmtree("validator/data")
    run_haltsafe("signer", "restore", "admin.backup", "--home", cluster.admin_home)
    target = Cluster("next", [], 1, operator="main")
    network.clusters.append(target)
    cluster.run_admin("signer", "recover", "--to", target.admin_home, "--prepare", "--credentials", ".")
    start_haltsafe("recover", "signer", "recover", "--home", cluster.admin_home, "--to", target.admin_home)
    start_services(network.list_nodes())
    if wait_until(lambda: network.get_height() > 0, 10):
        raise RuntimeError("the key signs without the statement")
    if not IS_CONTROL:
        target.run_admin("signer", "confirm-launch", "--genesis", "genesis.json")
    wait_until(lambda: network.get_height() >= 3, 60)
    stop_services(network.list_services(), signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts, f"{len(conflicts)} slots were signed twice"


run_check(check_statement)
