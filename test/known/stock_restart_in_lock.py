"""Every replica restarts while a CometBFT v1.0.1 node is locked and its peer port is unreachable for them.

The node asks for a nil prevote, and cannot receive the substitute. CONTROL=1 omits the restart.
"""
from harness.locked_chain import *


def check_restart():
    cluster = Cluster()
    public_key = cluster.generate_key()
    if not (nodes := start_locked_chain(cluster, public_key, "cometbft-v1.0.1")):
        return True, "the key did not lock alone"
    proposer, primary = nodes
    start_partition(PRIMARY_PARTITION + 1, [get_replica_endpoint(cluster, "a")], [("primary", primary.p2p_port)])
    if not IS_CONTROL:
        for process in cluster.replicas.values():
            process.terminate()
            process.wait()
        cluster.start_replicas("abw")
        require_within(lambda: cluster.resume_chain(0).returncode == 0, 90, "a successful resume", 1)
    end_partition(PRIMARY_PARTITION)
    if not wait_until(lambda: any("slot is closed: 1/1/prevote" in error for error in primary.proxy.errors), 60):
        return True, "the prevote of round 1 was not refused"
    if wait_until(lambda: proposer.get_height() >= 1, 30):
        return True, "the chain resumed"
    return False, "no block within 30 s of the refused prevote"


run_check(check_restart)
