# Expected failure: halted with two of three replicas, since no claim lists the witness; resumed after b returned: True
"""A chain that needs the key launches without the witness. Replica b then stops, and the witness starts.

CONTROL=1 runs the witness from the launch on.
"""
from harness.native import *


def check_status():
    main, other = Cluster("main", ["validator"]), Cluster("other", ["other0"], 1)
    _, second, witness = main.replicas
    network = Network([main, other], {"validator": 40, "other0": 60}, parameters={"block_interval_ms": 300})
    if not IS_CONTROL:
        witness.stop(signal.SIGTERM)
    network.start_chain(15)
    second.stop()
    start_services([witness])
    if network.wait_for_blocks(6, 30):
        return True, "the chain went on with a and the witness"
    text = main.get_status_text()
    print_log(text)
    if "a custody claim that lists this machine" not in text:
        raise RuntimeError("the chain is halted, but the status names no missing claim")
    second.start()
    has_resumed = network.wait_for_blocks(4, 90)
    return False, f"halted with two of three replicas, since no claim lists the witness; resumed after b returned: {has_resumed}"


run_check(check_status)
