"""An external application has no replay protection. A committed transaction is resent after its block is pruned."""
from harness.external import *


def check_replay():
    network = create_network({"validator": 10})
    node = network.nodes["validator"]
    application = Application(node)
    node.set_config(retain_blocks=0 if IS_CONTROL else 20)
    network.start_chain()
    transaction = base64.b64encode(b"payment").decode()
    require_within(lambda: "result" in node.call_rpc("broadcast_tx_sync", tx=transaction), 30, "the acceptance")
    require_within(lambda: application.transaction_heights, 30, "the first execution")
    network.start_chain(height=min(application.transaction_heights) + 220, timeout_s=180)
    node.stop(signal.SIGTERM)
    node.start()
    if network.wait_for_signatures(["validator"], 60):
        raise RuntimeError("the chain does not resume")
    print(node.query_rpc("status")["sync_info"], node.call_rpc("broadcast_tx_sync", tx=transaction))
    is_repeated = wait_until(lambda: len(application.transaction_heights) > 1, 10)
    return not is_repeated, f"the transaction executed at {len(application.transaction_heights)} heights"


run_check(check_replay)
