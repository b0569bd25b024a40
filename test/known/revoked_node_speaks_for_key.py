# Expected failure (race): the primary lists these nodes for the key: .*'revoked'
"""A third node's credential is revoked, and that node then starts. CONTROL=1 deletes the credential from its home."""
from harness.minority import *


def check_nodes_of_key():
    network = MinorityNetwork()
    network.start_chain()
    network.require_signature()
    revoked = network.add_node("revoked", network.cluster, "validator")
    network.cluster.run_admin("signer", "credential", "revoke", "revoked", "--stop-signing")
    if IS_CONTROL:
        shutil.rmtree("revoked/config/signers")
    height = network.get_height()
    revoked.start()
    require_within(lambda: revoked.get_height() >= height, 60, "the revoked node's catch-up")

    def list_monikers():
        keys = network.nodes["validator"].call_rpc("signing_history")["result"]["keys"]
        return sorted(node["moniker"] for key in keys if key["own"] for node in key.get("nodes", []))

    require_within(lambda: "validator-standby" in list_monikers(), 40, "the standby's report", 1)
    wait_until(lambda: "revoked" in list_monikers(), 30, 1)
    monikers = list_monikers()
    return "revoked" not in monikers, f"the primary lists these nodes for the key: {monikers}"


run_check(check_nodes_of_key, 150)
