# Expected failure (race): the key missed heights \[\d
"""The target of a live migration restarts after the claim is signed. CONTROL=1 restarts only one of its replicas."""
from harness.native import *


def check_migration():
    source, target = Cluster("main", ["validator"], 1), Cluster("next")
    network = Network([source, target, Cluster("other", ["other0"], 1)], {"validator": 25, "other0": 75})
    network.start_chain()
    first_height = network.get_height()
    migration = start_haltsafe("migrate", "key", "migrate", "--home", source.admin_home, "--to", target.admin_home, "--credentials", ".")
    require_within(lambda: "to sign the claim" in Path("migrate.log").read_text(), 60, "the signing", 0.02)
    stop_services(target.replicas[:1] if IS_CONTROL else target.replicas)
    start_services(target.replicas)
    migration.wait()
    network.wait_for_blocks(6, 60)
    missed_heights = [height for height in range(first_height, network.get_height() - 1) if "validator" not in network.list_signers(height)]
    return not missed_heights, f"the key missed heights {missed_heights}"


run_check(check_migration)
