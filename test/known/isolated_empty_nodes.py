# Expected failure (race): error: .* ABCI allows no snapshot after InitChain
"""InitChain replaces the validators. The two new nodes of a key, whose new signer has only the genesis pin, reach only each
other for a minute, and then need a snapshot. CONTROL=1 starts only one of them.
"""
import base64

from harness.external import *


def check_sync():
    network = create_network({"validator": 10})
    validator, old_cluster = network.nodes["validator"], network.clusters[0]
    ReplacingApplication.public_key = base64.b64decode(network.public_keys["validator"])
    address = f"tcp://127.0.0.1:{ReplacingApplication(validator).server_address[1]}"
    cluster = Cluster("new", ["new"], 1)
    for pinned in (old_cluster, cluster):
        pinned.run_admin("signer", "pin", "--genesis", "genesis.json", "--proxy-app", address)
    validator.set_config(retain_blocks=20)
    network.start_chain(height=40)
    validator.send_signal(signal.SIGSTOP)
    nodes = [network.add_node(home, cluster, "new", home == "second") for home in ("first", "second")[:1 if IS_CONTROL else 2]]
    for node in nodes:
        ReplacingApplication(node)
        node.start()
    time.sleep(75)  # InitChain runs twice, each time after 30 s.
    validator.send_signal(signal.SIGCONT)
    wait_until(lambda: nodes[0].get_height() > 40 or not nodes[0].is_running(), 60)
    has_synced = nodes[0].get_height() > 40
    if not has_synced and nodes[0].is_running():
        nodes[0].send_signal(signal.SIGQUIT)
        wait_until(lambda: not nodes[0].is_running(), 10)
        print(Path("validator.log").read_text()[-2000:], Path("first.log").read_text())
        raise RuntimeError("the node neither synced nor exited; its stacks are above")
    return has_synced, "the node synced" if has_synced else Path("first.log").read_text().splitlines()[-1]


run_check(check_sync)
