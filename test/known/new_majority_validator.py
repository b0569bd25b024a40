"""A new validator gets 90% of the power of a live chain, while 0.9% is offline."""
from harness.native import *


def check_entry():
    clusters = {name: Cluster(f"{name}-signer", [name], 1) for name in ("founder", "absent", "new")}
    network = Network(list(clusters.values()), {"founder": 100, "absent": 10})
    network.start_chain(height=8)
    if not IS_CONTROL:
        network.nodes["absent"].stop()
    proof = clusters["new"].run_admin("key", "prove", "new", "--owner", network.owner).stdout.strip()
    print(network.send_transaction("create-validator", network.public_keys["new"], 1_000_000_000, "--proof", proof, check=False))
    if network.wait_for_blocks(5, 35):
        return True, "the chain continues"
    start_services(network.list_nodes())
    if network.wait_for_signatures(["new"], 60):
        raise RuntimeError("the chain does not resume with all power online")
    return False, "the chain halted until the last 0.9% returned"


run_check(check_entry)
