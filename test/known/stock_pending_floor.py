"""Under 2c8fdea, a cluster restarts between `key generate` and `signer attach`. Its key signs, but stops at the upgrade."""
from harness.stock import *


def check_upgrade():
    cluster, other, node = Cluster("main", "a", binary="2c8fdea"), Node("other"), Node("node")
    public_key = cluster.generate_key()
    if not IS_CONTROL:
        cluster.kill_replicas("a")
        cluster.start_replicas("a")
    start_chain(cluster, public_key, other, node)
    other.wait_for_blocks(12)
    cluster.kill_replicas("a")
    cluster.binary = "haltsafe"
    cluster.start_replicas("a")
    other.wait_for_blocks(6)
    last_height = other.get_height() + 130
    require_within(lambda: other.is_key_signing(public_key) or other.get_height() > last_height, 240, "130 blocks")
    if other.is_key_signing(public_key):
        return True, "the key signs"
    return False, f"no signature in 130 blocks; the status asks for a resume: {'signer resume' in cluster.get_status_text()}"


run_check(check_upgrade, 400)
