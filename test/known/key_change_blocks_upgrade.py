"""A refused key change in a rolling upgrade stays in the admin home, and makes later commands fail."""
from harness.native import *


def check_commands():
    select_binary("2c8fdea")
    cluster = Cluster("main", ["first"])
    select_binary("haltsafe")
    cluster.restart_replicas(cluster.replicas[2])
    if not IS_CONTROL:
        cluster.run_admin("key", "generate", "second", "--chain-id", CHAIN_ID, check=False)
    result = cluster.run_admin("signer", "credential", "issue", "node", "--key", "first", "--node-home", "node", check=False)
    return result.returncode == 0, f"credential issue printed {result.stderr!r}"


run_check(check_commands)
