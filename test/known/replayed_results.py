"""block_reward is 0, and 2c8fdea has replayed the blocks of 229d78f with all their events. This version must serve them."""
from harness.native import *


def count_refused_heights(node):
    return sum("error" in node.call_rpc("block_results", height=str(height)) for height in range(1, 7))


def check_results():
    select_binary("229d78f")
    cluster = Cluster("main", ["validator"], 1)
    network = Network([cluster], {"validator": 100}, parameters={"block_interval_ms": 200},
                      application_parameters={} if IS_CONTROL else {"block_reward": "0"})
    network.start_chain()
    stop_services(network.list_services(), signal.SIGTERM)
    select_binary("2c8fdea")
    start_services(cluster.replicas)
    require_within(lambda: cluster.get_status()["replicas"][0]["reachable"], 60, "the replica")
    cluster.run_admin("signer", "pin", "--genesis", "genesis.json")
    archive = network.add_node("archive")
    archive.set_config(retain_blocks=0, checkpoint_interval=10)
    start_services(network.list_nodes())
    require_within(lambda: archive.get_height() >= 40, 120, "the archive's sync")
    if count_refused_heights(archive):
        raise RuntimeError("2c8fdea does not serve the results")
    archive.stop(signal.SIGTERM)
    select_binary("haltsafe")
    archive.start()
    require_within(lambda: archive.get_height() >= 40, 60, "the archive's restart")
    refused_count = count_refused_heights(archive)
    return refused_count == 0, f"block_results refuses {refused_count} of the first 6 heights"


run_check(check_results)
