"""`key migrate` follows a rotation, whose old key has no node. The source restarts before it. CONTROL=1 removes that key first."""
from harness.native import *


def check_migration():
    source, target = Cluster("main", ["old", "new"], 1), Cluster("next", replica_count=1, operator="main")
    network = Network([source, Cluster("other", ["large"], 1)], {"old": 10, "large": 90}, parameters={"block_interval_ms": 300})
    network.start_chain(10)
    proof = source.run_admin("key", "prove", "new", "--owner", network.owner).stdout.strip()
    network.send_transaction("rotate-key", network.get_address("old"), source.public_keys["new"], "--proof", proof)
    if network.wait_for_signatures(["new"], 120):
        raise RuntimeError("the new key does not sign")
    network.start_chain(network.get_height() + 10)
    network.nodes["old"].stop()
    stop_services(source.replicas)
    for replica in source.replicas:
        replica.start()
    if network.wait_for_signatures(["new"], 120):
        raise RuntimeError("the new key does not sign after the restart")
    if IS_CONTROL:
        source.run_admin("signer", "backup", "--output", "main.zip")
        source.run_admin("key", "remove", "old", "--yes", "--backup", "main.zip")
    result = source.run_admin("key", "migrate", "--to", target.admin_home, "--credentials", ".", "--timeout", "120s", check=False)
    is_reported = "signs for 1 keys" in result.stdout and (IS_CONTROL or "no voting power" in result.stdout)
    return not result.returncode and is_reported, f"exit code {result.returncode}: {(result.stderr + result.stdout).splitlines()[-2:]}"


run_check(check_migration)
