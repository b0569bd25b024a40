"""An archive with an external application loses its blocks, and its only peer reports other events for them."""
from harness.external import *


def check_events():
    network = create_network({"validator": 10})
    archive = network.add_node("archive")
    Application(network.nodes["validator"], b"authentic" if IS_CONTROL else b"forged")
    Application(archive)
    archive.set_config(retain_blocks=0)
    network.start_chain()

    def get_event_type():
        try:
            return archive.query_rpc("block_results?height=3")["finalize_block_events"][0]["type"]
        except (OSError, KeyError):
            return None

    require_within(lambda: get_event_type() == "authentic" and archive.get_height() > 5, 60, "the archive's sync")
    archive.stop()
    shutil.rmtree("archive/data")
    archive.start()
    wait_until(get_event_type, 30)
    return get_event_type() != "forged", f"the repaired block has the event {get_event_type()!r}"


run_check(check_events)
