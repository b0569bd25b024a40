"""Both clusters of a migration during a halt are lost before its claim commits. CONTROL=1 keeps the source."""
from harness.native import *


def check_recovery():
    source, target, spare = (Cluster(name, keys, 1) for name, keys in (("main", ["validator"]), ("next", []), ("spare", [])))
    network = Network([source, target, spare, Cluster("other", ["other0"], 1)], {"validator": 40, "other0": 60})
    for node in network.list_nodes():
        node.start("--halt-height", 8)
    network.start_chain(height=8)
    result = source.run_admin("key", "migrate", "--to", target.admin_home, "--credentials", ".", "--timeout", "20s", check=False)
    if "the target signs already" not in result.stderr:
        raise RuntimeError(f"no handover: {result.stderr[-300:]}")
    stop_services(target.replicas + network.list_nodes() + ([] if IS_CONTROL else source.replicas))
    start_services(network.list_nodes())
    start_haltsafe("recover", "signer", "recover", "--home", target.admin_home, "--to", spare.admin_home, "--credentials", ".")
    if wait_until(lambda: "confirm-moved" in spare.get_status_text(), 30):
        spare.run_admin("signer", "confirm-moved")
    if not network.wait_for_signatures(["validator"], 40):
        return True, "the key signs in cluster spare"
    return False, "the chain stays halted after signer recover"


run_check(check_recovery)
