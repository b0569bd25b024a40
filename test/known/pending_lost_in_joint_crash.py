"""A node and its peer are killed together. CONTROL=1 stops both in order."""
from harness.native import *


def check_joint_crash():
    network = Network([Cluster("first", ["first0"], 1), Cluster("second", ["second0"], 1)], {"first0": 50, "second0": 50})
    network.start_chain(height=4)
    transfer = ["transfer", "22" * 20, "500"]
    # The nonce gap keeps the transfer pending until the restart.
    accepted = network.send_transaction(*transfer, "--nonce", "1", "--no-wait")
    nodes = list(network.nodes.values())
    stop_services(nodes, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    start_services(nodes)
    predecessor = ["tx", *transfer, "--nonce", "0", "--key-file", "owner.json", "--node", nodes[0].rpc]
    require_within(lambda: run_haltsafe(*predecessor, check=False).returncode == 0, 90, "the commit of nonce 0")
    if not network.wait_for_blocks(10, 60):
        raise RuntimeError("the chain has stopped")
    status = network.get_highest_node().query_rpc(f"tx_status?hash=0x{accepted['hash']}")["status"]
    return status == "committed", f"10 blocks after its predecessor, the accepted transfer is {status}"


run_check(check_joint_crash)
