"""After a relaunch, `signer recover` must not wait for the old chain's entries.

CONTROL=1 removes those entries first, as the runbook does.
"""
from harness.native import *


def check_recovery():
    other, cluster = Cluster("other", ["other0"], 1), Cluster("main", ["validator"], 1, operator="jisoo")
    network = Network([other, cluster], {"other0": 90, "validator": 10})
    network.start_chain(8)
    stop_services(network.list_nodes(), signal.SIGTERM)
    os.rename("genesis.json", "old.json")
    run_haltsafe("genesis", "export", "genesis.json", "--home", "other0", "--chain-id", "test-2")
    network.nodes = {}
    for owner, name in ((other, "other0"), (cluster, "validator")):
        owner.run_admin("key", "reuse", f"{name}-next={name}", "--chain-id", "test-2")
        owner.run_admin("signer", "pin", "--genesis", "genesis.json")
        owner.run_admin("signer", "confirm-launch", "--genesis", "genesis.json")
        network.add_node(f"{name}-next", owner, f"{name}-next")
    network.start_chain(8)
    if IS_CONTROL:
        cluster.run_admin("signer", "backup", "--output", "main.zip")
        cluster.run_admin("key", "remove", "validator", "--yes", "--backup", "main.zip")
    target = Cluster("next", operator="jisoo")
    stop_services(cluster.replicas)
    result = cluster.run_admin("signer", "recover", "--to", target.admin_home,
                               "--credentials", ".", "--timeout", "120s", check=False)
    is_signing = not network.wait_for_signatures(["validator"], 10)
    is_reported = "signs for 1 keys" in result.stdout and (IS_CONTROL or "is reused for chain test-2" in result.stdout)
    summary = f"key signs: {is_signing}; exit code {result.returncode}: {(result.stderr + result.stdout).splitlines()[-2:]}"
    return is_signing and not result.returncode and is_reported, summary


run_check(check_recovery)
