"""A copy without marker.json is renamed back, and keys are generated with another XDG_STATE_HOME. CONTROL=1 generates none."""
from harness.native import *


def check_restore_detection():
    state_home = os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
    cluster, other = Cluster("main", ["validator"], 1), Cluster("other", ["other0"], 1)
    network = Network([cluster, other], {"validator": 10, "other0": 90}, parameters={"block_interval_ms": 300})
    stop_services(cluster.replicas, signal.SIGTERM)
    # A copy from before the first start of this release has no marker.json.
    run_shell("mv main/a backup && cp -a backup main/a && rm backup/marker.json")
    start_services(cluster.replicas)
    network.start_chain(height=8)
    if network.wait_for_signatures(["validator"], 60):
        raise RuntimeError("the key does not sign after the backup")
    stop_services(cluster.replicas + network.list_nodes("validator"), signal.SIGTERM)
    run_shell("rm -r main/a && mv backup main/a")
    os.environ["XDG_STATE_HOME"] = os.path.abspath("other-state")
    for index in range(0 if IS_CONTROL else 6):
        cluster.generate_keys([f"spare{index}"])
    os.environ["XDG_STATE_HOME"] = state_home
    start_services(cluster.replicas)
    require_within(lambda: cluster.get_status()["replicas"][0]["reachable"], 60, "the replica")
    state = next(key["state"] for key in cluster.get_status()["keys"] if key["name"] == "validator")
    return state == "restored", f"the record is {state}, expected restored"


run_check(check_restore_detection)
