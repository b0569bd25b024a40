# Expected failure: no block within 30 s with 80% online; the chain resumed after confirm-moved
"""All nodes stop after a handover, so its claim is lost. The chain continues without the key, and later needs it.

CONTROL=1 restarts the key's node with the others.
"""
from harness.native import *


def check_resumption():
    source, target = Cluster("main", ["validator"], 1), Cluster("next", replica_count=1, operator="main")
    others = [Cluster(f"{name}-signer", [name], 1) for name in ("large", "small")]
    network = Network([source, target, *others], {"validator": 25, "large": 55, "small": 20}, parameters={"block_interval_ms": 300})
    for node in network.list_nodes():
        node.start("--halt-height", "12")
    require_within(lambda: network.nodes["validator"].get_height() == 12, 90, "the halt height")
    flags = ["--to", target.admin_home, "--credentials", ".", "--timeout", "5s"]
    require_within(lambda: "the target signs already" in source.run_admin("key", "migrate", *flags, check=False).stderr, 90, "the handover")
    stop_services(network.list_nodes() + source.replicas)
    start_services(network.list_nodes() if IS_CONTROL else network.list_nodes("large", "small"))
    require_within(lambda: network.get_height() >= 24, 60, "later blocks")
    network.nodes["small"].stop()
    time.sleep(3)
    start_services(network.list_nodes("validator"))
    if network.wait_for_blocks(3, 30):
        return True, "the chain resumed without a command"
    cluster_id = re.search(r"--cluster\s+(\w+)", target.get_status_text())[1]
    target.run_admin("signer", "confirm-moved", "--cluster", cluster_id)
    if not network.wait_for_blocks(5, 60):
        raise RuntimeError("the chain does not resume after confirm-moved")
    return False, "no block within 30 s with 80% online; the chain resumed after confirm-moved"


run_check(check_resumption)
