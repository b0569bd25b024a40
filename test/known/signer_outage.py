"""A key with 50% precommits, and its signer goes silent beside a running node. The other precommit follows later."""
from harness.native import *

PRECOMMIT_DELAY_S = 2.7


def check_late_commit():
    clusters = [Cluster("main", ["silent"], 1), Cluster("other", ["late"], 1)]
    network = Network(clusters, {"silent": 50, "late": 50})
    silent, late = network.nodes["silent"], network.nodes["late"]
    network.start_chain()

    def is_last_proposer(key_name):
        return silent.query_rpc("block")["block"]["header"]["proposer_address"] == network.get_address(key_name)

    # The proposers alternate. Only one node runs at a time, so that only "silent" sees the polka.
    for key_name in ("late", "silent"):
        require_within(lambda: is_last_proposer(key_name), 20, f"a block of {key_name}", 0.02)
    time.sleep(0.2)
    late_height = silent.get_height() + 1
    silent.send_signal(signal.SIGSTOP)
    time.sleep(1)
    late.send_signal(signal.SIGSTOP)
    silent.send_signal(signal.SIGCONT)
    time.sleep(0.2)
    # A killed signer resets its connections, which the node notices at once.
    clusters[0].replicas[0].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    outage_time = time.monotonic()
    time.sleep(PRECOMMIT_DELAY_S)
    if silent.get_height() >= late_height:
        raise RuntimeError(f"block {late_height} committed before the second node continued")
    late.send_signal(signal.SIGCONT)
    if wait_until(lambda: network.get_height() >= late_height, 5, 0.02):
        return False, f"block {late_height} was applied {time.monotonic() - outage_time:.1f} s into the signer's outage"
    return True, "no block was applied in the outage"


run_check(check_late_commit)
