# Expected failure: the chain halted until the fourth validator returned
"""Of four validators of power 1, one rotates to a key that no node uses yet, and then another is stopped."""
from harness.native import *


def check_rotation():
    names = [f"validator{index}" for index in range(4)]
    clusters = [Cluster(f"{name}-signer", [name], 1) for name in names]
    network = Network(clusters, dict.fromkeys(names, 10 if IS_CONTROL else 1), parameters={"block_interval_ms": 300})
    network.start_chain()
    if missing := network.wait_for_signatures(names, 60):
        raise RuntimeError(f"keys {missing} do not sign")
    clusters[0].generate_keys(["next"])
    proof = clusters[0].run_admin("key", "prove", "next", "--owner", network.owner).stdout.strip()
    network.send_transaction("rotate-key", network.get_address(names[0]), clusters[0].public_keys["next"], "--proof", proof)
    network.start_chain(height=network.get_height() + 3)
    network.nodes[names[3]].stop()
    if network.wait_for_blocks(8, 35):
        return True, "the chain continues"
    network.nodes[names[3]].start()
    if not network.wait_for_blocks(2, 60):
        raise RuntimeError("the chain does not resume with all validators online")
    return False, "the chain halted until the fourth validator returned"


run_check(check_rotation)
