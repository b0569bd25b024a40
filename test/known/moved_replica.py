# Expected failure: no block within 30 s with 100% online; the chain resumed after confirm-moved
"""The only replica of a key that the chain needs moves to another path, which gives it another identity."""
from harness.native import *


def check_move():
    cluster, other = Cluster("main", ["validator"], 1), Cluster("other", ["other0"], 1)
    network = Network([cluster, other], {"validator": 40, "other0": 60})
    network.start_chain(height=8)
    stop_services(cluster.replicas, signal.SIGTERM)
    if not IS_CONTROL:
        os.rename(cluster.replicas[0].home, "moved")
        cluster.replicas[0].home = "moved"
    start_services(cluster.replicas)
    if not network.wait_for_signatures(["validator"], 30):
        return True, "the chain resumed without a command"
    print(cluster.get_status_text())
    cluster.run_admin("signer", "confirm-moved")
    if network.wait_for_signatures(["validator"], 60):
        raise RuntimeError("the chain does not resume after confirm-moved")
    return False, "no block within 30 s with 100% online; the chain resumed after confirm-moved"


run_check(check_move)
