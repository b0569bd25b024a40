# Expected failure (race): recovered at height \d+; the old cluster has signed
"""After `signer recover` of a CometBFT key, the old replica returns without its log while the new one is down, and signs.

CONTROL=1 runs `signer status` with the old admin home first.
"""
import shutil

from harness.stock import *


def check_old_cluster():
    old, new, other, node = Cluster("old", "a"), Cluster("new", "a"), Node("other"), Node("node")
    public_key = old.generate_key()
    start_chain(old, public_key, other, node)
    old.get_status()
    old.kill_replicas("a")
    old.run_admin("signer", "recover", "--to", "new/admin", "--timeout", "480s")
    new.kill_replicas("a")
    recovery_height = other.get_height()
    shutil.rmtree("old/a/data")
    start_process("old-a", "haltsafe", "signer", "start", "--home", "old/a")
    if IS_CONTROL:
        require_within(lambda: old.get_status()["replicas"][0]["reachable"], 30, "the old replica")
    other.wait_for_blocks(40)
    old_mark = int(old.get_status()["keys"][0]["mark"]["height"])
    return old_mark <= recovery_height, f"recovered at height {recovery_height}; the old cluster has signed height {old_mark}"


run_check(check_old_cluster)
