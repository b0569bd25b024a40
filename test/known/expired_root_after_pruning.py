# Expected failure (race): no signature within 30 s; .* a pin: True
"""Nodes of 2c8fdea prune every commit that two thirds of a backup's trust root have signed. The root then expires.

CONTROL=1 runs the current release from the start, which keeps such a commit.
"""
from harness.native import *


def check_restore():
    select_binary("haltsafe" if IS_CONTROL else "2c8fdea")
    main, other = Cluster("main", ["validator"], 1), Cluster("other", ["online", "absent"], 1)
    network = Network([main, other], {"validator": 1, "online": 67, "absent": 32},
                      parameters={"max_evidence_age_blocks": 10, "block_interval_ms": 100})
    run_shell("sed -i -E 's/^(retain_blocks|checkpoint_interval) = .*/\\1 = 10/' */config/node.toml")
    network.start_chain()
    network.send_transaction("delegate", network.get_address("absent"), 3_000_000, check=False)
    network.wait_for_blocks(20, 30)
    main.restart_replicas(*main.replicas)  # A start copies the trust root to the registry.
    network.wait_for_signatures(["validator"], 60)
    run_shell("cp -a main/a/config backup")
    network.send_transaction("undelegate", network.get_address("absent"), 3_000_000, check=False)
    network.wait_for_blocks(20, 30)
    network.nodes["absent"].stop()
    if not network.wait_for_blocks(80, 120):
        raise RuntimeError("the chain does not commit with 68% of the power")
    stop_services(network.list_services(), signal.SIGTERM)
    select_binary("haltsafe")
    start_services(main.replicas + other.replicas + network.list_nodes("validator", "online"))
    if network.wait_for_signatures(["online"], 60):
        raise RuntimeError("the chain does not resume after the restart")
    stop_services(main.replicas)
    run_shell("rm -r main/a/config main/a/data && mv backup main/a/config")
    start_services(main.replicas)
    if not network.wait_for_signatures(["validator"], 30):
        return True, "the key signs"
    return False, f"no signature within 30 s; the status asks for a pin: {'signer pin' in main.get_status_text()}"


run_check(check_restore)
