# Expected failure (race): block \d+ was applied with 90% of the power down
"""A block and its votes reach a paused node. Their sender, with 90%, has stopped when the node continues."""
from harness.native import *


def check_late_block():
    clusters = [Cluster("main", ["large"], 1), Cluster("other", ["small"], 1)]
    network = Network(clusters, {"large": 90, "small": 10})
    large, small = network.nodes["large"], network.nodes["small"]
    start_services([large, small])
    if not wait_until(lambda: small.get_height() >= 6, 90, 0.02):
        raise RuntimeError("the chain did not reach height 6 within 90 s")
    small.send_signal(signal.SIGSTOP)
    late_height = large.get_height() + 1
    if not IS_CONTROL:
        wait_until(lambda: large.get_height() >= late_height, 20, 0.02)
        time.sleep(0.2)
    # Killing the node would reset the connection, and discard what is in flight.
    large.send_signal(signal.SIGSTOP)
    stop_services(clusters[0].replicas)
    small.send_signal(signal.SIGCONT)
    if wait_until(lambda: small.get_height() >= late_height, 5):
        return False, f"block {late_height} was applied with 90% of the power down"
    return True, "no block was applied in the outage"


run_check(check_late_block)
