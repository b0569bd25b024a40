# Expected failure (race): the key has no prevote in round 1
"""Replica b is cut off from a precommit, and accepts a prevote for another block. The key then has no prevote in that round.

Privval sockets stand for the nodes. CONTROL=1 omits the request during the partition.
"""
from harness.partition import *
from harness.privval import *


def check_lock():
    cluster = Cluster()
    public_key = cluster.generate_key()
    listeners = {name: attach_socket(cluster, name) for name in "ab"}

    def request_locked_prevote():
        listeners["b"].settimeout(5)
        with contextlib.suppress(socket.timeout):
            return request_vote(listeners["b"].accept()[0], public_key, PREVOTE, 1, b"X", timeout_s=15)

    primary, standby = (listeners[name].accept()[0] for name in "ab")
    start_partition(1, [get_replica_endpoint(cluster, name) for name in "aw"], [get_replica_endpoint(cluster, "b")])
    if not request_vote(primary, public_key, PRECOMMIT, 0, b"X"):
        return True, "the partition prevented the precommit"
    if not IS_CONTROL:
        request_vote(standby, public_key, PREVOTE, 1, b"Y", timeout_s=0.5)
    standby.close()
    end_partition(1)
    time.sleep(3)
    cluster.kill_replicas("w")
    cluster.start_replicas("w")
    if not wait_until(request_locked_prevote, 15):
        return False, "the key has no prevote in round 1"
    return True, "the key prevoted its locked block"


run_check(check_lock)
