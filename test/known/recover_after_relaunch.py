"""After a relaunch, `signer recover` must not omit the old chain's entries unless --except names them.

To the signer, that chain looks like a live one whose nodes are down.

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
    command = ["signer", "recover", "--to", target.admin_home]
    if not IS_CONTROL:
        result = cluster.run_admin(*command, "--credentials", ".", "--timeout", "25s", check=False)
        if not result.returncode or "--except" not in result.stderr:
            return False, f"without --except: exit code {result.returncode}: {(result.stderr + result.stdout).splitlines()[-2:]}"
        command += ["--except", "validator"]
    result = cluster.run_admin(*command, "--credentials", ".", "--timeout", "120s", check=False)
    is_signing = not network.wait_for_signatures(["validator"], 10)
    is_reported = "signs for 1 keys" in result.stdout
    summary = f"key signs: {is_signing}; exit code {result.returncode}: {(result.stderr + result.stdout).splitlines()[-2:]}"
    return is_signing and not result.returncode and is_reported, summary


run_check(check_recovery)
