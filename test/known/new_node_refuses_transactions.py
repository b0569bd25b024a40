"""With an external application, a new node refuses transactions while its peers retain fewer blocks than it would."""
from harness.external import *


def check_acceptance():
    network = create_network({"validator": 10})
    validator, follower = network.nodes["validator"], Node("follower", [network.nodes["validator"].address])
    for node in validator, follower:
        Application(node)
        if node is validator or IS_CONTROL:
            node.set_config(retain_blocks=20)
    network.start_chain(height=60)
    follower.start()
    require_within(lambda: follower.get_height() >= 160, 120, "the follower's sync")
    response = follower.call_rpc("broadcast_tx_sync", tx=base64.b64encode(b"payment").decode())
    return "result" in response, f"the response is {response}"


run_check(check_acceptance)
