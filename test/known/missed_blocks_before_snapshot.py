"""Both nodes of a key are down until their peer has pruned, and return through a snapshot. CONTROL=1 lets the peer keep all blocks."""
from harness.minority import *


def check_counter():
    network = MinorityNetwork({"block_interval_ms": 200})
    network.nodes["majority"].set_config(retain_blocks=0 if IS_CONTROL else 20, checkpoint_interval=10)
    network.start_chain()
    network.require_signature()

    def count_missed_blocks():
        return max(sum_metric(replica, "haltsafe_signer_key_missed_blocks_total") for replica in network.cluster.replicas[:2])

    first_count, nodes = count_missed_blocks(), network.list_nodes("validator")
    stop_services(nodes, signal.SIGTERM)
    first_height = network.get_height() + 2
    network.require_blocks(100)
    outage_count = network.get_height() - first_height
    start_services(nodes)
    network.require_signature()
    wait_until(lambda: count_missed_blocks() - first_count >= outage_count, 15, 1)
    count = count_missed_blocks() - first_count
    return count >= outage_count, f"the key missed at least {outage_count} blocks, and the counter rose by {count}"


run_check(check_counter, 150)
