"""A genesis with an initial_height above 1 is pinned, and corrected before any node starts. CONTROL=1 starts at height 1."""
from harness.native import *


def check_correction():
    cluster, owner = Cluster("main", ["validator"], 1), create_account("owner")
    run_haltsafe("genesis", "create", "genesis.json", "--chain-id", CHAIN_ID, f"--validator=validator:{cluster.public_keys['validator']}:10:{owner}")
    genesis = json.loads(Path("genesis.json").read_text()) | ({} if IS_CONTROL else {"initial_height": 1000})
    Path("genesis.json").write_text(json.dumps(genesis))
    Path("corrected.json").write_text(json.dumps(genesis | {"genesis_time": "2027-01-01T00:00:00Z"}))
    cluster.run_admin("signer", "pin", "--genesis", "genesis.json")
    result = cluster.run_admin("signer", "pin", "--genesis", "corrected.json", "--never-launched", check=False)
    if result.returncode:
        return False, f"the correction was refused: {' '.join(result.stderr.split())}"
    return True, "the corrected genesis is pinned"


run_check(check_correction, 150)
