# Expected failure (race): no block within 30 s .* after a restart of the node
"""Every replica restarts while a CometBFT v1.0.1 node is locked and its peer port is unreachable for them.

Its nil prevote is refused, and the chain waits for a restart of the node. CONTROL=1 omits the restart of the replicas.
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
    if not wait_until(lambda: any("1/1/prevote" in error for error in primary.proxy.errors), 60):
        return True, "the prevote of round 1 was not refused"
    if wait_until(lambda: proposer.get_height() >= 1, 30):
        return True, "the chain resumed"
    primary.stop()
    primary.start(proposer)
    require_within(lambda: proposer.get_height() >= 1, 180, "a block after the restart of the node")
    return False, "no block within 30 s of the refused prevote; the chain resumed after a restart of the node"


run_check(check_restart)
