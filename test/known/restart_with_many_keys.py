"""All replicas restart on a live chain, and one node has 400 keys, whose claims it must forward. CONTROL=1 uses 60 keys."""
from harness.native import *

KEY_COUNT, MAX_MISSED_BLOCK_COUNT = 60 if IS_CONTROL else 400, 5


class SharedNodeNetwork(Network):
    """The keys of cluster "main" share one node."""

    def add_node(self, home, cluster, key_name):
        if cluster.name != "main":
            super().add_node(home, cluster, key_name)
        elif "shared" not in self.nodes:
            super().add_node("shared", cluster, ",".join(cluster.public_keys))


def check_claims():
    key_names = [f"key-{index}" for index in range(KEY_COUNT)]
    other, cluster = Cluster("other", ["first", "second"], 1), Cluster("main", key_names)
    # The shared node has little power, so it rarely proposes. With the long interval, the replicas' computation costs no block.
    powers = dict.fromkeys(key_names, 1) | dict.fromkeys(other.public_keys, 100 * KEY_COUNT)
    network = SharedNodeNetwork([other, cluster], powers, parameters={"block_interval_ms": 2000})
    network.start_chain(3, 60)

    def is_complete(height):
        return network.list_signers(height, network.nodes["first"]) == set(powers)

    require_within(lambda: is_complete(network.get_height() - 1), 40, "a commit with all keys", 1)
    first_height = network.get_height()
    stop_services(cluster.replicas)
    start_services(cluster.replicas)
    require_within(lambda: (height := network.get_height() - 1) > first_height + 2 and is_complete(height), 60, "the return of all keys", 1)
    missed_count = sum(not is_complete(height) for height in range(first_height, network.get_height() - 1))
    return missed_count <= MAX_MISSED_BLOCK_COUNT, f"a key missed {missed_count} blocks"


run_check(check_claims, 150)
