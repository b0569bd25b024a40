"""The recovery of a CometBFT key is repeated while no RPC answers. The target discards its lease, although that is current.

CONTROL=1 keeps the node, and so its RPC, running.
"""
from harness.stock import *


def check_repetition():
    old, new = Cluster("old", "a"), Cluster("new", "a")
    other, node = Node("other"), Node("node")
    start_chain(old, old.generate_key(), other, node)
    old.get_status()
    old.kill_replicas("a")

    def recover_key(*flags):
        return old.run_admin("signer", "recover", "--to", "new/admin", "--timeout", "60s", *flags, check=False).returncode == 0

    require_within(recover_key, 400, "the recovery")
    if not IS_CONTROL:
        node.stop()
    require_within(lambda: recover_key("--prepare"), 200, "the repetition")
    is_activated = new.get_status()["keys"][0].get("activated", False)
    return is_activated, f"the key is still activated after the repetition: {is_activated}"


run_check(check_repetition, 700)
