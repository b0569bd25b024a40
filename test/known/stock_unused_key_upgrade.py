# Expected failure: the upgrade retired the key
"""The upgrade retires a stock key that has never signed, and that returned under 2c8fdea with --no-history.

A second import must end the retirement. CONTROL=1 omits the upgrade.
"""
from harness.stock import *


def check_upgrade():
    cluster = Cluster(binary="2c8fdea")
    other, primary = Node("other", timeout_commit="300ms"), Node("primary", timeout_commit="300ms")
    public_key = cluster.generate_key()
    import_arguments = ["key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", "--format=cometbft", "--key-file=key.json"]
    cluster.run_admin("key", "export", "validator", "--format=cometbft", "--key-file=key.json", "--state-file=state.json")
    cluster.run_admin(*import_arguments, "--no-history")
    cluster.binary = "2c8fdea" if IS_CONTROL else "haltsafe"
    cluster.kill_replicas("abw")
    cluster.start_replicas("abw")
    if not wait_until(lambda: cluster.get_status()["keys"][0].get("moved"), 60):
        return True, "the key is not retired"
    cluster.run_admin(*import_arguments, "--no-history")
    cluster.run_admin("signer", "resume", "--chain-id", CHAIN_ID, "--never-reset")
    write_genesis([other, primary], {other.file_key: 90, public_key: 10})
    cluster.attach_node(primary, "a")
    other.start(uses_signer=False)
    primary.start(other)
    require_within(lambda: other.is_key_signing(public_key, 1), 120, "a signature after the second import")
    return False, "the upgrade retired the key; it signs after a second import"


run_check(check_upgrade)
