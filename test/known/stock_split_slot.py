"""The witness is down, and the link between a and b fails for 2 s. The chain needs the key, and must go on after the cut.

CONTROL=1 leaves the witness running.
FAULT=site instead cuts b off for about 1 s, and loses site a before the primary has sent its prevote. CONTROL=1 then omits the cut.
"""
from harness.partition import *

FAULT = os.environ.get("FAULT", "link")
PRIMARY_REPLICA, STANDBY_REPLICA = os.environ.get("REPLICAS", "ab")


def check_resumption():
    cluster = Cluster()
    public_key = cluster.generate_key()
    other, primary, standby = Node("other"), Node("primary", True), Node("standby", True)
    write_genesis([other, primary, standby], {other.file_key: 60, public_key: 40})
    cluster.attach_node(primary, PRIMARY_REPLICA)
    cluster.attach_node(standby, STANDBY_REPLICA)
    other.start(uses_signer=False)
    primary.start(other)
    other.wait_for_blocks(2)
    standby.start(other, primary)
    require_within(lambda: len(standby.proxy.votes) > 8, 60, "the standby's votes")

    def is_other_next_proposer():
        other.wait_for_blocks(1)
        return other.query_rpc("consensus_state")["round_state"]["proposer"]["address"] == compute_address(other.file_key)

    require_within(is_other_next_proposer, 30, "a proposal of the other validator")
    if FAULT == "site":
        def lose_site(_):
            time.sleep(0.5)
            kill_processes(cluster.replicas[PRIMARY_REPLICA], primary.process)

        primary.proxy.on_response = lose_site
        start_partition(1, [get_replica_endpoint(cluster, STANDBY_REPLICA)],
                        [] if IS_CONTROL else [get_replica_endpoint(cluster, name) for name in PRIMARY_REPLICA + "w"])
        primary.process.wait()
        end_partition(1)
    else:
        cluster.kill_replicas("" if IS_CONTROL else "w")
        start_partition(1, [get_replica_endpoint(cluster, "a")], [get_replica_endpoint(cluster, "b")])
        time.sleep(2)
        end_partition(1)
    height = other.get_height()
    if wait_until(lambda: other.get_height() >= height + 3, 45):
        return True, f"the chain went on: {primary.proxy.errors[-1:]} {standby.proxy.errors[-1:]}"
    print_log(cluster.get_status_text(), primary.proxy.errors[-1:], standby.proxy.errors[-1:])
    cluster.start_replicas(PRIMARY_REPLICA if FAULT == "site" else "w")
    print_log("resumes with the third replica:", wait_until(lambda: other.get_height() >= height + 3, 30))
    return False, f"no progress within 45 s at height {height}, with two connected replicas"


run_check(check_resumption)
