"""A reset in which key "second" of cluster successor replaces "first", and key "validator" stays."""

from harness.native import *


def start_reset_chain(network, successor):
    successor.run_admin("signer", "pin", "--genesis", "genesis.json")
    del network.nodes["first"]
    shutil.rmtree("validator/data")
    shutil.copy("genesis.json", "validator/config/genesis.json")
    network.add_node("second", successor, "second")
    network.start_chain(height=4)


def check_former_heights(network, successor, former_height):
    require_within(lambda: network.get_height() > former_height + 10, 240, "the former chain's height")
    silent_keys = network.wait_for_signatures(["validator"], 10)
    stop_services(network.list_services() + successor.replicas, signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts and not silent_keys, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:1]}; silent keys: {silent_keys}"
