"""In a rolling upgrade, a partitioned replica on 2c8fdea reads an election vote, and stops the key everywhere when it returns.

Both upgraded replicas restart before that, and so forget the election. CONTROL=1 omits their restart.
"""
from harness.partition import *


def check_upgrade():
    cluster = Cluster(binary="2c8fdea")
    other, primary, standby = Node("other"), Node("primary", is_recorded=True), Node("standby")
    public_key = cluster.generate_key()
    write_genesis([other, primary, standby], {other.file_key: 999, public_key: 1})
    cluster.attach_node(primary, "a")
    cluster.attach_node(standby, "b")
    other.start(uses_signer=False)
    primary.start(other)
    standby.start(other)
    require_within(lambda: other.is_key_signing(public_key, 1), 240, "the first signatures")
    other.wait_for_blocks(7)
    cluster.binary = "haltsafe"
    for name in "wa":
        cluster.kill_replicas(name)
        cluster.start_replicas(name)
        cluster.run_admin("signer", "status", "--wait", "180s")
        other.wait_for_blocks(5)
    start_partition(1, [get_replica_endpoint(cluster, "b")], [get_replica_endpoint(cluster, name) for name in "aw"])
    # A claim can precede every election vote, so the outage is repeated up to three times.
    for _ in range(3):
        primary.stop()
        other.wait_for_blocks(14)
        restart_height = other.get_height()
        primary.start(other)
        require_within(lambda: any(vote["slot"][0] > restart_height and vote["slot"][2] == PREVOTE for vote in primary.proxy.votes),
                       240, "a new lease")
        other.wait_for_blocks(6)
        if election_heights := [vote["slot"][0] for vote in primary.proxy.votes if vote["timestamp"].endswith(".500000001")]:
            break
    other.wait_for_blocks(12)
    print_log(f"election votes at {election_heights}; the partition ends at {other.get_height()}")
    if not IS_CONTROL:
        cluster.kill_replicas("aw")
        cluster.start_replicas("aw")
    end_partition(1)
    is_stopped = wait_until(lambda: "another signer" in cluster.get_status()["keys"][0].get("fences", {}).get("a", {}).get("missing", ""), 40)
    return not is_stopped, f"is_stopped={is_stopped} without another signer"


run_check(check_upgrade)
