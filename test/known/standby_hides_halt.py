"""Just after a standby restarts in a halt, `signer status` reports no halt, although the primary still does."""
from harness.native import *


def check_status():
    cluster, other = Cluster("main", ["validator"], 1), Cluster("other", ["other0"], 1)
    network = Network([cluster, other], {"validator": 10, "other0": 10}, ["validator"])
    network.start_chain()
    network.nodes["other0"].stop(signal.SIGTERM)
    require_within(lambda: "halted" in cluster.get_status_text(), 60, "the report of the halt")
    time.sleep(3)
    if not IS_CONTROL:
        network.nodes["validator-standby"].stop(signal.SIGTERM)
        network.nodes["validator-standby"].start()
    is_hidden = wait_until(lambda: "halted" not in cluster.get_status_text(), 5)
    require_within(lambda: "halted" in cluster.get_status_text(), 60, "the renewed report of the halt")
    return not is_hidden, f"the status {'omitted' if is_hidden else 'kept'} the halt"


run_check(check_status)
