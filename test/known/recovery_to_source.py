"""The target of a halted migration is lost, and recovered to that migration's source. CONTROL=1 uses a third cluster."""
from harness.native import *


def check_recovery():
    source, target, spare = (Cluster(name, keys, 1, "jisoo") for name, keys in (("main", ["validator"]), ("next", []), ("spare", [])))
    network = Network([source, target, spare, Cluster("other", ["other0"], 1)], {"validator": 40, "other0": 60})
    network.migrate_during_halt(source, target)
    stop_services(target.replicas)
    if network.recover_key(target, spare if IS_CONTROL else source):
        return True, "the chain resumed"
    return False, f"the chain stays halted; a recovery to a third cluster resumes it: {network.recover_key(target, spare)}"


run_check(check_recovery)
