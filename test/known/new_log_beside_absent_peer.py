# Expected failure: halted with 75% online; resumed after the witness started: True
"""Replica a loses its log while the witness is down, and rejoins by a claim. Later another signer restarts in a halt.

CONTROL=1 keeps the log.
"""
from harness.native import *


def check_status():
    main, other = Cluster("main", ["validator"]), Cluster("other", ["other0"], 1)
    rest = Cluster("rest", ["other1"], 1)
    last = Cluster("last", ["other2"], 1)
    network = Network([main, other, rest, last], {"validator": 30, "other0": 25, "other1": 20, "other2": 25}, parameters={"block_interval_ms": 300})
    network.start_chain(10)
    stop_services([main.replicas[0], main.replicas[2]])
    if not IS_CONTROL:
        shutil.rmtree("main/a/data")
    main.replicas[0].start()
    print_log("not signing:", network.wait_for_signatures(["validator"], 30))
    network.wait_for_blocks(30, 30)
    stop_services(network.list_nodes("other2") + other.replicas)
    start_services(other.replicas)
    if network.wait_for_blocks(4, 35):
        return True, "the chain resumed with 75% online"
    text = main.get_status_text() + other.get_status_text() + network.get_highest_node().get_status_text()
    print_log(text)
    main.replicas[2].start()
    return False, f"halted with 75% online; resumed after the witness started: {network.wait_for_blocks(4, 35)}"


run_check(check_status)
