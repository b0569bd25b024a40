"""A wrong genesis is pinned with --stop-signing, and the pin is corrected. CONTROL=1 pins the right one twice."""
from harness.native import *


def check_correction():
    cluster = Cluster("main", ["validator"], 1)
    network = Network([cluster], {"validator": 10})
    network.start_chain()
    genesis = json.loads(Path("genesis.json").read_text())
    genesis["params"]["block_interval_ms"] += 0 if IS_CONTROL else 1
    Path("draft.json").write_text(json.dumps(genesis))
    for path in "draft.json", "genesis.json":
        cluster.run_admin("signer", "pin", "--genesis", path, "--stop-signing")
        time.sleep(3)
        require_within(lambda: cluster.get_status()["replicas"][0]["reachable"], 60, "the replica")
    if not network.wait_for_signatures(["validator"], 30):
        return True, "the chain resumed"
    return False, f"no block within 30 s of the corrected pin; the record is {cluster.get_status()['keys'][0]['state']}"


run_check(check_correction)
