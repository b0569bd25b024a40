"""With an external application, a node with an accepted transaction restores a snapshot, and no proposer's filter covers the gap."""
from harness.external import *


def check_commit():
    network = create_network({"validator": 10})
    validator, follower = network.nodes["validator"], network.add_node("follower")
    application, _ = Application(validator), Application(follower)
    validator.set_config(retain_blocks=20)
    network.start_chain()
    signers = [service for service in network.list_services() if isinstance(service, Replica)]
    transaction = base64.b64encode(b"payment").decode()
    require_within(lambda: "result" in follower.call_rpc("abci_info"), 60, "the follower's readiness")
    for signer in signers:
        signer.send_signal(signal.SIGSTOP)
    if "result" not in (response := follower.call_rpc("broadcast_tx_sync", tx=transaction)):
        raise RuntimeError(f"broadcast_tx_sync returned {response}")
    validator.stop()
    follower.stop(signal.SIGTERM)
    for signer in signers:
        signer.send_signal(signal.SIGCONT)
    validator.start()
    target_height = application.height + 60
    require_within(lambda: application.height >= target_height, 120, "the pruning")
    if application.transaction_heights:
        raise RuntimeError("the transaction committed before the fault")
    if not IS_CONTROL:
        validator.stop(signal.SIGTERM)
        validator.start()
    follower.start()
    require_within(lambda: follower.get_height() >= target_height + 60, 120, "the follower's sync")
    status = follower.call_rpc("tx_status", tx=transaction).get("result", {}).get("status")
    return bool(application.transaction_heights), f"the accepted transaction has the status {status}"


run_check(check_commit)
