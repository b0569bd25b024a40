# Expected failure: the correction was refused: .*no majority of the replicas has a complete
"""A genesis is pinned for a reused key, and corrected before any node starts. CONTROL=1 generates the key for this chain."""
from harness.native import *


def check_correction():
    cluster, owner = Cluster("main", replica_count=1), create_account("owner")
    name, chain_id = ("validator", CHAIN_ID) if IS_CONTROL else ("previous", "previous-1")
    public_key = json.loads(cluster.run_admin("key", "generate", name, "--chain-id", chain_id, "--json").stdout)["keys"][0]["pub_key"]
    if not IS_CONTROL:
        cluster.run_admin("key", "reuse", "validator=previous", "--chain-id", CHAIN_ID)
    for path, power in (("wrong.json", 10), ("corrected.json", 20)):
        run_haltsafe("genesis", "create", path, "--chain-id", CHAIN_ID, f"--validator=validator:{public_key}:{power}:{owner}")
    cluster.run_admin("signer", "pin", "--genesis", "wrong.json")
    result = cluster.run_admin("signer", "pin", "--genesis", "corrected.json", "--never-launched", check=False)
    if result.returncode:
        return False, f"the correction was refused: {' '.join(result.stderr.split())}"
    return True, "the corrected genesis is pinned"


run_check(check_correction, 150)
