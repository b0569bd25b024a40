"""Only replica a is upgraded. The other two, on 2c8fdea, sign a standby's prevote against the key's precommit.

Privval sockets stand for the nodes. CONTROL=1 upgrades all three, and UPGRADED=w only the witness.
"""
from harness.privval import *


def check_lock():
    cluster = Cluster(binary="2c8fdea")
    public_key = cluster.generate_key()
    cluster.binary = "haltsafe"

    def wait_for_leases():
        require_within(lambda: not cluster.get_status()["keys"][0].get("fences"), 60, "a lease on every replica")

    wait_for_leases()
    for name in "abw" if IS_CONTROL else os.environ.get("UPGRADED", "a"):
        cluster.kill_replicas(name)
        cluster.start_replicas(name)
        wait_for_leases()
    primary, standby = (attach_socket(cluster, name).accept()[0] for name in "ab")
    if not request_vote(primary, public_key, PRECOMMIT, 0, b"X"):
        raise RuntimeError("the precommit was refused")
    if request_vote(standby, public_key, PREVOTE, 1, b"Y"):
        return False, "the key has prevoted against its lock"
    return True, "the prevote was refused"


run_check(check_lock)
