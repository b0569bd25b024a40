# Expected failure: no block within 30 s with 70% online; the chain resumed with 100%
"""70% of the power returns to a halted chain, but 30 of those 70 points have lost their signer's disk."""
from harness.native import *


def check_threshold():
    powers = {"restored": 30, "first": 20, "second": 20, "absent": 30}
    clusters = {name: Cluster(f"{name}-signer", [name], 1) for name in powers}
    network = Network(list(clusters.values()), powers)
    network.start_chain()
    if missing := network.wait_for_signatures(powers, 60):
        raise RuntimeError(f"keys {missing} do not sign")
    stop_services(network.list_services())
    if not IS_CONTROL:
        shutil.rmtree("restored-signer/a/data")
    absent_services = clusters["absent"].replicas + network.list_nodes("absent")
    start_services(service for service in network.list_services() if service not in absent_services)
    if not network.wait_for_signatures(["first"], 30):
        return True, "the chain resumed with 70% online"
    print(clusters["restored"].get_status_text())
    start_services(absent_services)
    if network.wait_for_signatures(["first"], 60):
        raise RuntimeError("the chain does not resume with all power online")
    return False, "no block within 30 s with 70% online; the chain resumed with 100%"


run_check(check_threshold)
