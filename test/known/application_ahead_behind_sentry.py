"""In a halt, a needed validator behind a sentry loses data/, while its external application keeps its state."""
from harness.external import *


def check_resumption():
    network = create_network({"other": 60, "guarded": 40})
    guarded = network.nodes["guarded"]
    sentry = network.nodes["sentry"] = Node("sentry", [network.nodes["other"].address])
    guarded.set_config(seeds=[], persistent_peers=[sentry.address], private=True)
    for node in network.list_nodes():
        Application(node)
    # The application must have the last block, and the next one must get no vote.
    guarded.start("--halt-height", 8)
    start_services(network.list_nodes())
    require_within(lambda: all(node.get_height() == 8 for node in network.list_nodes()), 120, "the last block")
    guarded.stop(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree("guarded/data")
    guarded.start()
    has_resumed = network.wait_for_blocks(2, 45)
    return has_resumed, "the chain resumed" if has_resumed else "no block within 45 s with 100% online"


run_check(check_resumption)
