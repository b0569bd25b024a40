"""The first key holder loses a split prevote slot, and never gives its node the winning vote. If the other node has failed, the chain halts.

Replica a loses its packets for 0.5 s, and b's node crashes before it sends its prevote. The key has 40%. CONTROL=1 omits the packet loss.
"""
from harness.partition import *


def check_failover():
    cluster = Cluster()
    other, primary, standby = Node("other"), Node("primary", is_recorded=True), Node("standby", is_recorded=True)
    public_key = cluster.generate_key()
    write_genesis([other, primary, standby], {other.file_key: 60, public_key: 40})
    cluster.attach_node(primary, "b")
    cluster.attach_node(standby, "a")
    other.start(uses_signer=False)
    primary.start(other)
    other.wait_for_blocks(2)
    standby.proxy.on_request = lambda _: time.sleep(0.1)
    standby.start(other)
    standby.wait_for_blocks(10)
    height = other.get_height() + 3

    def drop_packets(vote):
        if vote["slot"] == (height, 0, PREVOTE) and not IS_CONTROL:
            start_partition(1, [get_replica_endpoint(cluster, name) for name in "bw"], [get_replica_endpoint(cluster, "a")])
            threading.Timer(0.5, end_partition, [1]).start()

    primary.proxy.on_request = drop_packets
    primary.proxy.on_response = lambda vote: vote["slot"] == (height, 0, PREVOTE) and primary.stop()
    if wait_until(lambda: other.get_height() > height + 2, 45):
        return True, f"the chain has passed height {height}; the standby's last refusals: {standby.proxy.errors[-2:]}"
    return False, f"no block {height} in 45 s, with the standby and all replicas running"


run_check(check_failover)
