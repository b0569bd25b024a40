"""An external application has no replay protection. A committed transaction is resent to a node that never had its block."""
from harness.external import *


def check_replay():
    network = create_network({"validator": 10})
    validator, follower = network.nodes["validator"], Node("follower", [network.nodes["validator"].address])
    application, _ = Application(validator), Application(follower)
    validator.set_config(retain_blocks=20)
    network.start_chain()
    transaction = base64.b64encode(b"payment").decode()
    require_within(lambda: "result" in validator.call_rpc("broadcast_tx_sync", tx=transaction), 30, "the acceptance")
    require_within(lambda: application.transaction_heights, 30, "the first execution")
    network.start_chain(height=min(application.transaction_heights) + 40, timeout_s=120)
    validator.stop(signal.SIGTERM)
    validator.start()
    if network.wait_for_signatures(["validator"], 60):
        raise RuntimeError("the chain does not resume")
    follower.start()
    require_within(lambda: follower.get_height() >= validator.get_height() > 0, 120, "the follower's sync")
    target = validator if IS_CONTROL else follower
    require_within(lambda: target.call_rpc("broadcast_tx_sync", tx=transaction).get("error", {}).get("code") != -32000, 120, "an answer")
    is_repeated = wait_until(lambda: len(application.transaction_heights) > 1, 20)
    return not is_repeated, f"the transaction executed at {len(application.transaction_heights)} heights"


run_check(check_replay)
