# Expected failure: the node serves the event type forged
"""A node repairs its blocks from its only two peers, small validators whose applications emit the same false event. CONTROL=1
makes them honest.
"""
from harness.external import *

HEIGHT = 2


def read_event_type(node):
    events = node.call_rpc("block_results", height=str(HEIGHT)).get("result", {}).get("finalize_block_events")
    return events[0]["type"] if events else None


def check_events():
    network = create_network({"validator": 100, "first": 1, "second": 1})
    holders = [network.nodes[name] for name in ("first", "second")]
    validator, node = network.nodes["validator"], network.add_node("follower")
    for honest in (validator, node):
        Application(honest)
    for holder in holders:
        Application(holder, b"authentic" if IS_CONTROL else b"forged")
    network.start_chain()
    require_within(lambda: node.get_height() > HEIGHT + 1, 90, "the follower's blocks")
    node.stop(signal.SIGTERM)
    target_height = validator.get_height() + 2
    require_within(lambda: all(holder.get_height() >= target_height for holder in holders), 90, "the holders' blocks")
    validator.stop(signal.SIGTERM)
    shutil.rmtree("follower/data")
    node.start()
    require_within(lambda: node.get_height() > HEIGHT + 1, 90, "the follower's state")
    wait_until(lambda: read_event_type(node), 90)
    return read_event_type(node) != "forged", f"the node serves the event type {read_event_type(node)}"


run_check(check_events)
