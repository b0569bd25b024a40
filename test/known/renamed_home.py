"""A whole earlier replica home is renamed back into place. Its record must count as restored."""
from harness.native import *


def check_restore_detection():
    cluster, other = Cluster("main", ["validator"], 1), Cluster("other", ["other0"], 1)
    network = Network([cluster, other], {"validator": 10, "other0": 90})
    network.start_chain(height=8)
    services = cluster.replicas + network.list_nodes("validator")
    stop_services(services, signal.SIGTERM)
    run_shell("mv main/a backup && cp -a backup main/a")
    start_services(services)
    if network.wait_for_signatures(["validator"], 60):
        raise RuntimeError("the key does not sign after the backup")
    stop_services(services, signal.SIGTERM)
    run_shell(f"rm -r main/a && {'cp -a' if IS_CONTROL else 'mv'} backup main/a")
    start_services(cluster.replicas)
    require_within(lambda: cluster.get_status()["replicas"][0]["reachable"], 60, "the replica")
    state = cluster.get_status()["keys"][0]["state"]
    return state == "restored", f"the record is {state}, expected restored"


run_check(check_restore_detection)
