# Expected failure (race): with a and w running, the key missed heights
"""Replica a is paused for 3 s, and b dies just before it resumes. a and w must sign every block.

CONTROL=1 pauses a for 0.5 s.
"""
from harness.native import *


def check_missed_blocks():
    cluster = Cluster("main", ["validator"])
    others = [Cluster(f"cluster{index}", [f"other{index}"], 1) for index in range(3)]
    network = Network([cluster, *others], {"validator": 10, "other0": 30, "other1": 30, "other2": 30})
    network.start_chain(height=8)
    replica_a, replica_b, _ = cluster.replicas
    replica_a.send_signal(signal.SIGSTOP)
    time.sleep(0.5 if IS_CONTROL else 3)
    replica_b.stop()
    replica_a.send_signal(signal.SIGCONT)
    first_height = network.get_height() + 2
    network.wait_for_blocks(12, 40)
    missed_heights = [height for height in range(first_height, first_height + 9) if "validator" not in network.list_signers(height)]
    return len(missed_heights) <= 1, f"with a and w running, the key missed heights {missed_heights} from height {first_height} on"


run_check(check_missed_blocks)
