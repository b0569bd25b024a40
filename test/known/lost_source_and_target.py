"""Both clusters of a migration during a halt are lost before its claim commits. CONTROL=1 keeps the source."""
from harness.native import *


def check_recovery():
    source, target, spare = (Cluster(name, keys, 1) for name, keys in (("main", ["validator"]), ("next", []), ("spare", [])))
    network = Network([source, target, spare, Cluster("other", ["other0"], 1)], {"validator": 40, "other0": 60})
    network.migrate_during_halt(source, target)
    stop_services(target.replicas + ([] if IS_CONTROL else source.replicas))
    if network.recover_key(target, spare):
        return True, "the key signs in cluster spare"
    return False, "the chain stays halted after signer recover"


run_check(check_recovery)
