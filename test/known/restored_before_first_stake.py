"""An operator joins a live chain. All replicas start from backups, as in containers, before the key is staked.

CONTROL=1 starts them from their homes.
"""
from harness.native import *


def check_status():
    network = Network([Cluster("other", ["validator"], 1)], {"validator": 10})
    network.start_chain()
    cluster = Cluster("main", ["unstaked"])
    cluster.run_admin("signer", "pin", "--genesis", "genesis.json")
    node = network.add_node("joining", cluster, "unstaked")
    stop_services(cluster.replicas, signal.SIGTERM)
    for replica in cluster.replicas:
        run_haltsafe("signer", "backup", "--home", replica.home, "--output", f"{replica.name}.backup")
        if not IS_CONTROL:
            shutil.rmtree(replica.home)
        replica.start("--restore", f"{replica.name}.backup")
    height = network.get_height()
    node.start()
    require_within(lambda: node.get_height() >= height, 60, "the node's catch-up")
    result = cluster.run_admin("signer", "status", "--wait", "20s", "--json", check=False)
    status = json.loads(result.stdout)
    return result.returncode == 0, f"the status has the verdict {status['verdict']!r}, and the key the phase {status['keys'][0]['phase']!r}"


run_check(check_status, 150)
