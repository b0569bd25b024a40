"""InitChain replaces the validators, and the peer has pruned. An empty node's credential lists two keys, and the first has been
removed from the cluster. CONTROL=1 removes the second.
"""
from harness.external import *

HEIGHT = 60


def check_sync():
    launcher = Cluster("launcher", ["validator", "placeholder"], 1)
    network = Network([launcher], {"placeholder": 10}, parameters={"block_interval_ms": 200})
    del network.nodes["placeholder"]
    validator, cluster = network.nodes["validator"], Cluster("new", ["first", "second"], 1)
    ReplacingApplication.public_key = base64.b64decode(network.public_keys["validator"])
    application_port = ReplacingApplication(validator).server_address[1]
    for pinned in (launcher, cluster):
        pinned.run_admin("signer", "pin", "--genesis", "genesis.json", "--proxy-app", f"tcp://127.0.0.1:{application_port}")
    validator.set_config(retain_blocks=20)
    network.start_chain(HEIGHT, 60)

    node = network.add_node("empty", cluster, "first,second")
    ReplacingApplication(node)
    credential = Path("empty/config/signers/new.toml").read_text()
    key_names = sorted(cluster.public_keys, key=lambda name: credential.index(cluster.public_keys[name]))
    cluster.run_admin("signer", "backup", "--output", "new.backup")
    cluster.run_admin("key", "remove", key_names[1 if IS_CONTROL else 0], "--yes", "--backup", "new.backup")
    node.start()
    if wait_until(lambda: node.get_height() > HEIGHT, 45):
        return True, "the node synced"
    return False, f"the node is at height {node.get_height()} after 45 s"


run_check(check_sync, 150)
