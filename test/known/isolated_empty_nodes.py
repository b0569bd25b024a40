"""The two new nodes of a key, with external applications, reach only each other for 30 s, and then need a snapshot."""
from harness.external import *


def check_sync():
    network = create_network({"validator": 10})
    validator = network.nodes["validator"]
    Application(validator)
    validator.set_config(retain_blocks=20)
    network.start_chain(height=40)
    validator.send_signal(signal.SIGSTOP)
    cluster = network.clusters[0]
    cluster.generate_keys(["new"])
    nodes = [network.add_node(home, cluster, "new", home == "second") for home in ("first", "second")[:1 if IS_CONTROL else 2]]
    for node in nodes:
        Application(node)
        node.start()
    time.sleep(40)
    validator.send_signal(signal.SIGCONT)
    wait_until(lambda: nodes[0].get_height() > 40 or not nodes[0].is_running(), 60)
    has_synced = nodes[0].get_height() > 40
    return has_synced, "the node synced" if has_synced else Path("first.log").read_text().splitlines()[-1]


run_check(check_sync)
