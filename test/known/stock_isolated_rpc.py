# Expected failure: the status reports a halt of a live chain
"""The only RPC of a CometBFT key is that of its node, which loses its only peer. CONTROL=1 adds a reference RPC."""
from harness.partition import *


def check_status():
    cluster, other, node = Cluster(replica_names="a"), Node("other", timeout_commit="200ms"), Node("node", timeout_commit="200ms")
    public_key = cluster.generate_key()
    write_genesis([other, node], {other.file_key: 999, public_key: 1})
    cluster.attach_node(node, "a", *(["--reference-rpc", other.url] if IS_CONTROL else []))
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: other.is_key_signing(public_key), 120, "the first signatures")
    start_partition(0, [("node", node.p2p_port)], [("other", other.p2p_port)])

    def is_halt_reported():
        return cluster.get_status()["keys"][0]["phase"] == "halted"

    is_wrong = wait_until(is_halt_reported, 30, 0.5)
    print_log(cluster.get_status_text())
    other.wait_for_blocks(2, 30)
    return not is_wrong, f"the status reports {'a' if is_wrong else 'no'} halt of a live chain"


run_check(check_status, 240)
